# Conditions on rows beside large values stalled each leader in turn

**Found by** a model tester.

**Symptom.** One commit that tested 1,500 rows of 2 KB, each next to one of 1 MB, took 9 to 22 s and caused up to 11 elections.

**Cause.** Each read decompressed a block of a megabyte, but the meter charged only its value, so all of them ran as one step.

**Fix.** The meter charges a point read or a probe by its duration if that is more, at 5 ns per byte. A step thus ends after about 20 ms, whatever makes the reads slow. A prefetch job loads only what the next step can read, or each page of a batch would load all later pages again.

**Rejected.** Other block sizes would remove only the known causes of slow reads, and only from files that are written afterwards.

**Cost.** Two clock readings per point read and probe of the engine. A job reads a slow row twice. The slow reads themselves are as slow as before.

**Test.** `TestSlowReadsEndStepOfConditions`.
