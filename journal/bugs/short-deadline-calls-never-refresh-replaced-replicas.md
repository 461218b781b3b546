# Calls with short deadlines never found replaced replicas

Found by a model tester, on real processes.

**Symptom.** After all machines of a partition were replaced and switched off, calls with a deadline of 1 s failed for 90 s.

**Cause.** Only a call that had itself waited for a second, or failed at every voter, fetched the descriptor.

**Fix.** The [background check](short-deadline-reads-never-leave-paused-leader.md) asks the known addresses in turn for the descriptor, if no replica has named a leader after 500 ms.

**Cost.** A client starts at most ten such fetches per second.

**Test.** `TestShortCallsFindReplacedReplicas`.
