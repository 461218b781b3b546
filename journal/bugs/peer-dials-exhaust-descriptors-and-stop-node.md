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

## It returned with the poller

The same reproduction later ended the node in 4 of 4 runs, two of them probably before any peer had failed.

- **Cause.** Each event queue takes three descriptors, 27 with four loops, and no share of the limit held them. The peers' quarter also paid for the
  node's files and listeners, so 702112f already reached 249 of 256.
- **Wrong guess.** Subtracting only the queues from the clients' half. The node still exited, since a compaction keeps about 11 files beyond the engine's quarter.
- **Fix.** All descriptors that do not depend on clients, peers or tables come out of the clients' half. The peak was then 224 and 227, in two runs with 140 clients.
- **Cost.** At a limit of 256 and four loops, a node keeps 61 connections instead of 128. Above 13 loops it needs a higher limit, and says so.
- **Test.** `TestConnectionsLeaveHalfOfDescriptorsToEngineAndPeers` fails without the fix.
- **Side effect.** A full node accepts one limit of connections per minimum lifetime. With the lower limit, the flood of `TestLeakedConnectionsDoNotStopNodes`
  kept `node list` waiting for over 2 s. The lifetime is now 100 ms instead of 250, which restores about 500 connections per second. The unchanged test passed 9 of 9 runs.
