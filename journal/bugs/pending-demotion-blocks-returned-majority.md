# A demotion without a majority blocked the majority that returned

Found by a model tester, on real processes.

## Symptom

All links were cut for 7 s, and then two of three nodes reconnected. Up to 8 of 12 partitions waited for the third.

## Cause

An isolated leader logged the demotion of the first voter that it found dead. That entry commits only on both remaining voters, and the one that returned was the other.

## Fix

A demotion is proposed only in response to a [report of a remaining voter](link-cut-demotes-healthy-voter.md), and while a majority of those is healthy. Nothing else was tried. The rule only restricts when the entry is proposed, which `model/membership.pml` allows at any time.

If that voter fails directly after its report, the partition still needs it, as it does after the demotion.

## Test

`TestAnyMajorityServesAfterAllLinksWereCut` fails without the fix.
