# Other leaders ignored the source of an unsafe recovery

Found by a model tester, on real processes.

## Symptom

A partition with five voters resumed from node 1, and its leader moved. Node 1 then counted in no quorum until it restarted, while `partition list` said `serving`.

## Cause

The resumed log had a new count of recoveries, but no entry for it in the table that messages carry. The other replicas remembered an earlier count, and discarded its responses as outdated.

## Fix

The sole voter enters its count in the table. The count follows from the durable descriptor, so it needs no sync of its own.

## Test

`TestSourceOfUnsafeRecoveryCountsInQuorumOfOtherLeader` fails without the fix.
