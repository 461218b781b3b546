# A commit with many cold Adds stalled each leader in turn

**Found by** a model tester.

**Symptom.** One `Apply` that credited 60,000 rows outside the page cache delayed payments on another partition by 9 to 18 s, and caused failovers.

**Cause.** The leader evaluated all `Add`s in one callback, and each follower applied them in one. The prefetch covered only one step, so the loop read the rest from the disk.

**Fix.** Background jobs load the rows of a commit with more than four added keys, before it takes its locks. The partition retains them in memory, and updates them on each write, until the commit is applied or aborted. A follower does the same for appended entries that read more than a step. Each further step of conditions is prefetched too.

**Rejected.** Evaluating in steps: other `Add`s may change a row between two steps, and a follower applies an entry whole. Only warming the caches: they do not keep values of 2 KiB or more, and may evict a row between its prepare and its outcome.

**Cost.** A map entry per added key of such a commit, and at most 64 MiB of values per partition. A follower's replica answers no append while it loads. A restart or a Raft snapshot between a prepare and its outcome still leaves that replica to read the rows on its loop.

**Remaining.** Locking and evaluating a commit is still one callback, and so is applying it. With 80,000 `Add`s in memory, each took 0.4 to 0.8 s on an overloaded machine. The slowest payment of the reproduction took 0.4 s there. The leader's part was [later divided into steps](large-commit-stalls-event-loop.md).

**Tests.** `TestCommitWithManyColdRowsDelaysNoOtherPartition` in the simulator, and `TestRetainedRowsMatchAppliedRows`.
