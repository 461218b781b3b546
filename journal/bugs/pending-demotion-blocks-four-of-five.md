# Two restarts during the demotion of a dead voter stopped four of five replicas

Found by a model tester, on real processes.

## Symptom

One node died, and two others failed silently just before its demotion. After their restart, the partitions waited for the dead node.

## Cause

A recovery omitted a voter only if every possible configuration had five. The uncommitted demotion had four, so both recoveries waited for the dead voter, and the demotion for them.

## Fix

A recovery may omit a voter that is in no possible configuration of four or fewer. It then has all replies of the small configuration, and all but one of the large one.
Lost disks are counted in the same way: two in all, and one among the small configurations. That replaces `QuorumPolicy`. It also covers a pending promotion of the dead voter.

That was not enough for the demotion of *another* voter, which [a zone's return](zone-upgrade-with-crash-blocks-receipts.md) provokes.

`model/quorum_changes.pml` passes with this rule in all its sequences, and the earlier rule is now a planted bug of availability.

## Test

`TestFourOfFiveServeAfterRestartsDuringDemotion`, with an intact, old or empty disk, fails without the fix.
