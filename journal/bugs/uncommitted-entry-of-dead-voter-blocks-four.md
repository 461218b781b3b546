# Four restarted voters waited for an uncommitted entry of the dead fifth

Found by a model tester, on real processes.

## Symptom

The leader answered the recoveries of its four followers, and died before its last entry reached any of them. The partition stayed at `catching up with the log of nodes [1]`.

## Cause

The leader's reply was the floor of all four. Their recoveries could have omitted it, but nothing dropped it afterwards.

## Fix

A voter that would campaign, but is [like all healthy ones](repeated-recovery-blocks-three-of-five.md) below the reply of the only unhealthy voter, recovers again if that recovery can omit the voter. Deleting the reply instead would need a new argument
for safety. A repeated recovery is a restart, which the models allow at any step.

## Test

`TestFourOfFiveServeWithoutUncommittedEntryOfDeadVoter`, with an intact, old or empty disk, fails without the fix.
