# Repeated pauses extend a cut's hold to seconds

- **Found by:** a model tester, after the fix for [concurrent probes](concurrent-probes-extend-hold-to-seconds.md).
- **Symptom:** A node paused five times for 150 ms while snapshots were opened, and then stalled. Puts on a healthy partition took 1.7 to 2.8 s in 6 of 84 trials. Two pauses gave none in 28.
- **Cause:** Three slow probes in a row count as the node's distance, and the hold lasts 16 such round trips.
- **Fix:** A node that detects a peer's failure ends its unreleased attempts, and its coordinators release the other nodes (`InterruptCuts`). Each peer does that once per cut, so an uninvolved one that keeps failing starves no snapshot.
- **Rejected:** A bound from the lowest round trip of the pings. Pauses would still double the timeout to 1.6 s, and holds would time out after a lasting increase of the distance.
- **Cost:** The failure of an uninvolved node costs a snapshot that is opening one more attempt. With flapping nodes or links, a model tester opened 16 to 48% fewer snapshots, and its slowest backup took 20.9 s instead of 10.2 s.
- **Tests:** `TestNodeFailureEndsHoldAfterRepeatedPauses` fails without the fix, with a put of 2.4 s. `TestEachNodeInterruptsOneUnreleasedAttempt` covers the limit. In 64 trials of the reproduction, the slowest put took 0.47 s. Without the fix, 4 puts in 96 trials took 1.7 to 2.7 s.
- **Still open:** The detection takes about 0.5 s, and a node monitors only its gossip neighbours and the nodes with which it shares a partition. `TestKnownIssueRepeatedPausesExtendHold` shows the full timeout for another node. It also applies if only the messages of the hold are delayed, which no test shows any more.
