# The loss of a zone stopped the partitions that moved a replica within it

Found by a model tester, on real processes.

## Symptom

Replicas moved between nodes 1 and 4, which formed one of three zones, and both were killed. Up to 4 of 12 partitions stayed unavailable.

## Cause

Between the promotion of the destination and the removal of the source, the quorum was three of four voters, two of which shared the zone.

## Fix

Such a move promotes its destination into Raft's joint configuration. Its quorums are any three voters, and the two in the other zones. The descriptor still lists four voters, so a recovery asks them all. The only way out makes the source a learner, also if another voter is dead, which is demoted afterwards. `Descriptor.HasQuorum` replaces the counts of voters.

| Alternative | Result |
|---|---|
| Demote the source first | Rejected by reasoning. With two voters, the failure of one node stops the partition |
| Return from the joint configuration to the old voters | Rejected by reasoning. The Raft library would pass through the new ones, and could commit on them |
| Use it for all moves | Not kept, since other moves gain nothing against the loss of a zone. As a test, it passed 1,200 seeds each of the mistake, recovery, placement, move-back and clone scenarios |

## Cost

Earlier builds would restore four plain voters from such a descriptor, so the fix needs format version 3. The move takes one more entry and one more tick, and cannot be reversed while it is joint. If another node dies just then, the source [loses its vote briefly](joint-exit-demotes-healthy-source.md).

## Tests

`TestPartitionSurvivesZoneLossAtEachStepOfMove` fails at 22 of its 24 points without the fix. `TestZoneSeeds` adds old and empty disks, and passed 4,000 seeds. `model/move.pml` checks 5,408,513 states with one such disk.
