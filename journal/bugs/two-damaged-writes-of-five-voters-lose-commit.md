# Two damaged last writes of five voters lost a commit silently

Found by reading `api.FindLostVoters`.

## Symptom

A commit was on three of five voters. Two of them started with that write damaged, and the third was absent or had an empty disk. The partition
served the old row, although the manual says that a damaged write beside a lost disk is reported.

## Cause

Dropped writes counted only beside as many lost voters as the partition tolerates. That is one of three, but two of five, so one lost
voter and two dropped writes passed for a single loss.

## Fix

Dropped writes count beside any lost voter that has not recovered. Nothing changes for three voters. The rule only blocks more recoveries, so the models
are unchanged.

The cost is in availability: if a power loss tears the last write on two of five nodes and a third stays dead, their partitions wait for that node or for
`--accept-loss`. Three voters wait in the same way after one torn write.

`TestTwoDamagedLastWritesOfFiveVotersLoseNoCommit` fails without the fix, on real processes.
