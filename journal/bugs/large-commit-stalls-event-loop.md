# A commit with tens of thousands of operations stalled its event loop

**Found by** a model tester, as the remainder of [the commit with cold Adds](cold-adds-commit-stalls-event-loop.md).

**How it showed.** One `Apply` with 70,000 `Add`s delayed payments on other partitions by up to 0.8 s.

**Cause.** The leader combined, locked, evaluated and reserved all operations in one callback, which took 360 ms in a profile.
Applying the entry took another 130 ms on each replica, and releasing the locks 55 ms.

**Fix.** A commit with more than 4,096 operations does the leader's part in steps of that size (`internal/txn/large_commit.go`).
Other `Add`s may change a row between two steps, so it reserves each `Add` when it evaluates it. It logs the result only if no
other `Add` of that key was pending meanwhile. The results stay outside the context until the proposal, since a handoff would
export them and the successor would add again. Waiting behind an older transaction still gives up the locks of all steps.

**Rejected by reasoning.**

| Option | Why not |
|---|---|
| Exclusive locks for a large commit's `Add`s | Its busy keys would stop serving concurrent `Add`s |
| Logging every reserved `Add` as such | Followers would load all rows, and answer no append meanwhile |
| Steps as bulk work | With a fifth of a busy loop, a commit on several partitions could exceed its 2 s in every attempt |
| Spilling the results | A spill survives a handoff, so the resent commit would add twice |

**Cost.** Such a commit holds its locks for longer, and an older transaction can abort it between two steps.

**Result.** The slowest payment, in three alternating runs with three nodes on four cores of a busy machine:

| 70,000 operations | Before | After |
|---|---|---|
| `Add`s on one partition | 324, 558, 678 ms | 162, 255, 290 ms |
| The same with a second participant | 461, 489, 253 ms | 223, 114, 314 ms |
| `Put`s | 215, 297, 373 ms | 307, 222, 198 ms |

**Still open.** Each replica applies the entry in one callback. Dividing that would expose half an entry to Raft snapshots and
to flushes of the write buffer; it was not attempted. The known issue `large-entry-delays-payments` shows it.

**Tests.** `TestLargeCommitLocksAndReservesOneStepPerTurn` fails without the fix. The other tests of its file interleave `Add`s,
aborts and a switch with the steps. Random seeds with a small `StepBytes` run most commits in steps: 2,500 passed, and
seed 86 failed when the result was logged despite another `Add`.
