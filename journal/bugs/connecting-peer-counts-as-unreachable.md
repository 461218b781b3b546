# Two old disks served old rows while the node with the evidence was connecting

Found by a model tester, as a gap in [the wait for evidence](two-old-disks-recover-before-evidence.md). The omission of a fifth voter had it before.

**Symptom.** Two disks were rolled back. The node with the evidence kept running, 45 to 100 ms away. With three replicas, one partition reported the disks and another served its old row. With five, the partition served its old row for a moment, and then stopped.

**Cause.** A recovery took a peer that was not healthy after three ticks for unreachable. A running peer is healthy only after both dials, their handshakes and an exchange of echoes, which is five to seven round trips.

**Fix.** The failure detector has a third state, `IsConnecting`, for a newly monitored peer and for a peer's new process. It ends with the first echo, with a refusal, or after 1.2 s plus eight times the duration of the transport's last handshake with that peer.
The disk check, the omission of one of five voters and the use of a stop receipt share `isAbsent`, which excludes such a peer. A fifth voter's 2 s, and the second for a newer descriptor in `awaitEvidence`, count from the connection.
No message, record or rule of the recovery has changed. The models have no timeouts, so they are unchanged.

**Cost.** The time from the start to the first commit after a recovery beside one dead node in the simulator, as means of 10 seeds:

| Restart | Refused, before and after | Silent, before | Silent, after |
|---|---|---|---|
| One of five replicas, before the dead one's demotion | 0.31 s | 0.31 s | 1.30 s |
| Four of five | 0.41 s | 0.41 s | 1.39 s |
| Three of four nodes, in a partition without the dead one | 0.35 s | 0.35 s | 1.55 s |
| Both voters, beside a dead learner | 1.55 s | 1.55 s | 1.31 s |

A restart with a stop receipt beside a silent machine waits as in the first row; that was not measured. The last row is faster since the end of the state repeats the probes before their next retry.

**Limits.** A peer that completes no handshake and sends no ping in 1.2 s looks like a silent machine. That is a round trip above about 400 ms with TLS.
A voter that only a newer descriptor names is monitored from its first ping, so it may still get only 0.3 s.

**Tests.** `TestConnectingPeerSeeds` has both cases, and passed 100 seeds. With its planted bug, which is the earlier rule, each of the first ten seeds fails. `connecting_test.go` in `liveness` covers the timeouts.
The tester's script served no old row in six runs: each case twice at 80 ms, and once at 300 ms.

**Wrong guess.** A refusal first ended the state at once. Nodes that start together refuse each other, and each such change of the view made all recovering replicas repeat their probes. It now takes effect after 150 ms.
Those probes also changed every simulator run from its founding, which failed the `switch` case of `TestBurstBeforeShortPauseRefusesNoSteadyPayment`.
That case fails for 4 of 16 seeds without this change too (4, 8, 12 and 16), and is not fixed.
