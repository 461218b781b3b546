# A range restore restarted all others

**Found by** a model tester, on real processes.

**Symptom.** A restore of 4.6 s had not ended after 80 s, beside a restore of one row into another range every 2 s.

**Cause.** Each start canceled every range copy on the nodes, to free the locks of the runs that it takes over. The live commands started their tasks again from the beginning.

**Fix.** The cancellation names those runs. It still ends the tasks of commands of format version 4, which have no run and no fence, and such a command still ends all.

**Cost.** None.

**Test.** `TestCancellationEndsOnlyRangeCopiesOfSelectedRuns` failed without the selection. The tester's script passes.
