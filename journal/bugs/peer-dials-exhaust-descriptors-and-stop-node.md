# Dials of a silent zone used up the descriptors of a healthy node

Found by a model tester, on real processes.

## Symptom

With the minimum of 256 open files, a node exited with `too many open files` within 20 s after three of its peers fell silent.

## Cause

A dial opened another socket every 50 ms, and kept each for 700 ms. A silent peer with three links took 42 descriptors, of the 8
that are set aside for it.

## Fix

A dial keeps its first attempt, and one short attempt at a time, so a silent peer takes at most 6. A budget that all links share
was rejected: a lost zone would use it up, and delay the connection to a returning peer.

## Cost

If a lookup and a round trip together exceed 50 ms, only a first attempt can succeed. A link then recovers up to 700 ms after a
cut, instead of 50 ms.

## Tests

`TestDialOfSilentPeerHoldsFewDescriptors` fails without the fix.
