# A merged clock gap around a base copy counted as a rollback

Found by a model tester, on real processes, in three of three runs. Format version 4 has no gaps, and passes.

**Symptom.** All nodes restarted 32 times, and then just before and just after a base copy. The archive dropped its intact feed, and 14 or 15 of the next 40 payments had no restorable instant. The latest state was restorable after the new base copy.

**Cause.** The 33rd gap merges the two closest. Their span starts before the generation, whose predecessor's digests may be deleted, so `checkPredecessor` cannot compare it.

**Fix.** [Forks](rollback-while-timestamps-are-ahead-mixes-archive.md) replace the gaps. A checked one has no start any more, so there is no list and no merge.

**Test.** `TestForkSeeds` requires that a check removes the start. Two attempts to repeat the symptom on real processes before the fix, with 34 and 36 restarts, did not show it, so no test was seen to fail for it. Both passed after the fix, as did 170 s of random kills, restarts and splits under load with 17 generations on one feed.
