# The dials of a peer with a round trip of 3 s were discarded

**Found by** a model tester, on real processes. It is the remainder of `long-round-trip-counts-as-cut.md`, and is only partly fixed.

**How it showed.** A zone returned while a third voter's round trip was 3 s. Connecting took 13 to 16 s, and 24 of 48 partitions stopped for up to 53 s.

**Cause.** A link discarded dials of 0.7, 1.4 and 2.8 s before it had a sufficient timeout. Each of a peer's three links learned that alone. By reading, a data link that began later also failed for long enough to make `testControlLink` end the working control connection.

**Fix.** After one timeout, a dial has the maximum of 5 s. Every dial allows for the last handshake of any link to that peer. Within a long dial, the control link also starts an attempt every 0.7 s, so a peer in another region gets no fewer SYNs than before. The attempts every 50 ms are unchanged.

A first timeout of 5 s was rejected: that timeout marks a peer as silent, which lets its successor connect without delay, and starts the check of the control link.

| Longest gap after the zone's return | Before | After |
|---|---|---|
| Round trip of 3 s for 73 s | 46.9 s | 41.0 s, and 40.1 s with added logs |
| Round trip of 3 s for 33 s | 32 s, in earlier runs | 31.5 s, until the delay ended |
| Round trip of 800 ms | 3.1 s | 2.4 s |
| No delay | 0.2 s | 0.2 s |

Each figure is one run, with 20 to 48% steal time.

**Still open.** The restarted node now connects after 7.5 s, with one discarded dial of 0.7 s, and keeps its connections. Its peer is reachable after 14 s, and the peer's data link is up after 15 s. Partitions resumed after 27 to 41 s. The recovery, election and promotion take several more round trips. Probes and Raft messages were also repeated at their usual intervals, up to 200 a second, so the new connection's slow start is the likely reason why the first Raft answer left only after 28 s. Repetitions that follow the round trip are the next thing to try. Peers were still suspected now and then, for up to 5 s. No test shows this remainder, since it needs delayed packets.

**Cost.** A silent peer takes 7 descriptors instead of 6, of its 8. A link buffers messages for 5 s from its second dial on. If only the data link's dials are lost, the control connection ends after 5.7 s instead of 4.9 s.

**Tests.** `TestFirstDataDialAllowsForRoundTripOfControlLink` failed without the fix. `TestDistantPeerCostsOnlyFirstDial` is the former expected failure.
