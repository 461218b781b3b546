# A stop at the moment of a crashed voter's demotion stopped the partition beyond its return

Found by reading, and shown in the simulator.

## Symptom

With three replicas, one crashed. Another got SIGTERM about 5 s later. After its return, the partition waited for the crashed one.

## Cause

The stopping voter confirmed the death, and was silent by the time the demotion arrived. The entry stayed uncommitted in the leader's log, and a recovery uses no receipt beside a pending change.

## Fix

A stopping voter that is about to get a receipt confirms no death. It stays for at least 250 ms after the signal, in which it acknowledges the demotions that it has confirmed before. That only removes proposals, which the models allow at any step, and works with a leader of the release.

**Rejected.** Using a receipt beside a pending demotion would change the recovery, and would not help a replica that has logged the demotion, and so has no receipt.

## What remains

A stopping node of format version 4 has the same window, and so has one whose appends take over 250 ms.

## Test

`TestPartitionServesAfterStopAtTimeOfDemotion` fails without the fix at three of its 13 times.
