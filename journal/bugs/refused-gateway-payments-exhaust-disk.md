# Refused gateway payments use up the reserve of a full disk

Fixed from format version 5 on, by [an abort fence](#the-abort-fence). An earlier fix was withdrawn.

- **Found by:** a model tester, on real processes.
- **Symptom:** Each gateway payment that is refused for a full disk stores about 20 bytes, without a limit. On a 200 MiB disk the node exited, which had [a second cause](log-outgrows-small-disk.md).
- **Cause:** the home logs a marker before the first `Execute`, and an abort for the status query that follows a refused `Commit`. `Rollback`, `GetStatus` and the refusal of a resent Go commit log that abort too. Both records stay for the retention, and no check of the disk covers them.
- **Measured:** one node on 600 MiB with 50 MiB free, and 128 callers for 60 s. The state grew by 1,572 KiB during 75,000 payments, and the log by 24 MiB.
- **Withdrawn fix (8a71c3a):** on an exhausted disk, a transaction's first such record needed a token of its loop's budget: 4,096 at once, and 65,536 per retention. Without one, a first statement was refused and a status query was shed, so the transaction stayed undecided. The state then grew by 24 KiB during 182,000 payments. But 4 s of refused payments used up the budget, and caused three worse bugs:
  - [A refused `Execute` kept its locks on healthy partitions](refused-execute-locks-healthy-partition.md).
  - [A refused `Commit` stayed prepared on them](refused-one-shot-commit-blocks-healthy-reads.md).
  - [A resent Go commit waited instead of returning `ErrDiskFull`](resent-go-commit-waits-on-exhausted-disk.md).
- **Why no narrower budget:** only the home's logged abort releases the other partitions. After a failed first call, neither the home nor the caller's token says whether there are any, so no `Rollback` may be shed. A caller that rolls back each refused payment then logs without a bound again. A budget for markers alone would save one record of two, and refuse reads.
- **Not built:** skipping the marker would let a stale token commit. A bound needs a record that aborts many transactions at once.

## The abort fence

- **Rule:** every abort is still logged and answered at once, but a partition with a full disk stores it only briefly. Markers, status queries, rollbacks, expiries and the aborts of prepared participants all pass through `newFinishCommand`.
- **Mechanism:** such an abort has a key of its own. After 256 of them, the next entry raises a replicated start time to a minute behind the clock, or 10 s on an exhausted disk, and one range deletion removes the aborts below it. No context opens for an ID below the fence, and a status query answers `aborted` from it. A context that is open has never had an abort, so a long transaction of deletes continues.
- **Wrong clocks:** an abort by the fence carries an `ExpiryBound`, so a client whose clock is behind, also a released one, starts its IDs above the fence. An ID from a clock that is ahead is stored for that much longer.
- **Rejected:** a fence at the present time needs no records, but aborts the deletes that are in transit. Shedding below a floor of free space brings back the three bugs above. A shorter retention answers `expired` for commits.
- **Measured:** on one real node with an exhausted disk, the state stayed between 63 and 67 MiB during 1.59 million refused detached commits in 60 s (1 run).
- **Cost:** under a flood of refusals, an older transaction cannot begin to use the partition, or be rebuilt there. The cause of a deleted abort is lost. A temporary abort takes a key instead of about 20 bytes in a block.
- **Not covered:** a commit's outcome must stay, also if it only reads several partitions or deletes absent keys. [A budget](commits-without-writes-exhaust-reserve.md) bounds those.
- **Tests:** `TestExhaustedDiskBoundsOutcomesOfRefusedTransactions` fails without the fix. `TestAbortFenceSeeds` checks histories with a fence a few milliseconds behind the clock, and finds the planted bug.
- **Two failures of the simulator itself** showed in 1,500 of its seeds. It admitted a duplicate of a refused commit, which a real connection drops, and it did not count the unsynced records that a copied disk had kept.
