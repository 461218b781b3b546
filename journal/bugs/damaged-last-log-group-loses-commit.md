# One flipped bit in the last log group lost its commit

Found by a model tester, on real processes.

## Symptom

A commit was acknowledged, the node was killed, and one bit of that commit's group was flipped. The node started, the row had its
previous value, and `txn status` said `aborted`. With three nodes and a lost leader, `partition recover --confirm` reported `all kept`.

## Cause

Only a later group proved that an invalid one was not torn, and an idle log wrote none until `Close`.

## Fix

After each sync, and before the acknowledgements, the writer puts an empty group behind it: the trailer. It is not synced, and the
next group overwrites it, so on a busy log it adds no disk write. The page cache keeps it when the process is killed. To earlier
releases it is an ordinary empty group. Before a change of segment it is synced, since its position cannot be used twice.

A power loss may drop the trailer. The [marker of the log's end](truncated-log-segment-loses-commits.md) then covers all but about the
last second.

One case remains: a power loss, and damage to the end of the log that was written in the second before it. The disk then has no
record that the sync completed, and a torn write can leave the same state.

| Option | Verdict |
|---|---|
| Sync the trailer before acknowledging | Not built. It closes that case, but doubles the syncs of every commit |
| A checksum per sector | Not built. It needs a new segment format, and would refuse a start after a disk tears a write inside a sector |
| Search for one bit that repairs the checksum | Not built. A torn group of 1 MiB would pass for repaired once in 500 times |
| Mark all replicas after any invalid last group | Not built. A power loss of all nodes would need an operator |

## Cost

One `pwrite` of 4 KiB to the page cache per sync, and one more sync per segment. `BenchmarkAppend/records=1` on a busy machine,
in three alternating runs, took 513, 789 and 770 µs without the trailer and 481, 700 and 695 µs with it, so the cost is below that noise.

## Tests

`TestDamageInLastAcknowledgedGroupAfterKillIsCorruption` flips each byte of the group, and fails without the trailer. `TestPowerLoss` and
`TestPowerLossOfAllNodes` show that a real power loss needs no operator.
[The last write of the log](../log-tail.md) narrows the remaining case.
