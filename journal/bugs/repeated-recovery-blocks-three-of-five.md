# A needless repetition of a recovery made three of five replicas wait for two dead ones

Found by a model tester, on real processes. The [fix for an uncommitted entry](uncommitted-entry-of-dead-voter-blocks-four.md) had caused it, before its release.

## Symptom

One of five voters was catching up after a restart. The leader was killed, and a second node 0.05 to 0.2 s later. Two or three of 20 partitions stayed at
`waiting for nodes [3 4] to confirm that the disk is current`.

## Cause

At the first failure, the voter was below the dead leader's reply, so it recovered again to drop that floor. The healthy voters had reached the floor, and
could have had its vote. After the second failure, the new recovery lacked two replies.

## Fix

A voter below its floor already probes the others at each campaign. It now reads their replies, and recovers again only if every healthy voter is below the
dead one's reply. No candidate could then get its vote anyway. This only removes restarts, which the models allow at any step, and costs one round trip.

Comparing only the replies of the first recovery would not do: under load, the leader's is usually the newest, although the others reach it right afterwards.

## Test

`TestThreeOfFiveServeAfterStaggeredFailuresWhileOneIsBelowItsFloor` fails without the fix.
