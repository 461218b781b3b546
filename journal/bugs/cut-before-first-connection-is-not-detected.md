# Open: a client that starts during a cut does not detect it

- **Found by:** a model tester, on real processes, as a gap in [the detection of cuts](client-cut-from-leader-locks-healthy-partitions.md). The last release behaves the same.
- **Symptom:** a Go client that was started while its link to one leader was cut blocked a healthy partition for the whole 30 s.
- **Cause:** a cut needs retransmissions on an established connection, and this client has none.
- **Why it is open:** the first version of that fix needed no such evidence, and took 1.8 s here, but aborted a quarter of the transactions in an overload. Counting an unanswered dial was not tried. A full accept queue looks the same.
- **Test:** `TestKnownIssueCutBeforeFirstConnectionIsNotDetected`.
