# A reused token of `Begin` commits without its statements if the check is skipped

Found by reading. It was known when `skip_token_reuse_check` was added, and extends [the fixed bug](begin-token-commits-half-after-failover.md).

**Symptom.** A caller sets the flag, executes a debit, and after a failover commits a credit with the token of `Begin`. The credit commits alone.

**Who can meet it.** Only a caller that sets the flag and then breaks its condition. The manual requires the latest token, and after a missing answer permits only the identical request, `Rollback` and `GetStatus`. A resent first `Execute` loses nothing, since it is the only statement so far.

The Java client set the flag, and by reading cannot reuse a token. `Route` gives each transaction another offset, and so another ID. An answered `Execute` replaces the token. Any `CallFailure` either ends the `Transaction` or replays its whole log under a new ID.

**Attempt.** The leader proposed the marker as usual, but executed the statement without waiting for it. With a crash 50 ms later, the commit was refused in 5 of 5 seeds. With the leader cut off from its peers just before the `Execute`, it still committed alone in 5 of 5. That costs an entry and a stored outcome per transaction and only narrows the window, so it was not kept.

**Why no variant of that works.** Compare two histories. In the first, the leader answers an `Execute` before any other node has heard of it, and fails with the gateway. In the second, no `Execute` was sent. The surviving nodes have the same state in both, and then get the same `Commit`, which in the second is an ordinary one-shot transaction. They must accept both or refuse both. So a fix has one of two costs:

| Fix | Cost |
|---|---|
| Another node hears of the statement before its answer | The round trip that the flag exists to save. Chosen |
| Refuse every unchecked token from before a failover or older than a timeout | Failovers abort one-shot transactions too. `Begin` must learn the leader's term, which handoffs and splits must pass on. Not built |

**The second fix, examined.** It cannot use the start time in the ID: a failover after a closed connection is faster than the 500 ms by which two clamped clocks may differ, and a margin would refuse every new transaction for that long. With a term in the token, the token of a Java route, which serves for a minute, is stale after each failover. Every transaction that the client has derived from it and that reaches the new leader would be refused, and would need a `Begin` that asks that leader. A context that has timed out needs a rule of its own. So callers that keep the flag's condition would pay at every failover for those that break it, and those that cannot keep it already have the default. It was not built.

**Fix.** The coordinator logs the marker for every detached transaction. The flag, the Go option and the header field are still accepted, and have no effect. An upgraded leader thus also protects the callers of earlier gateways, and an upgraded gateway those of earlier leaders. Honoring the flag only with a `Derivation` would not help, since a caller can repeat that too.

**Cost.** An interactive Java transaction logs one more entry, stores one more outcome, and waits for one more replication round, before it holds a lock on its home. One-shot transactions are unchanged. Refused Java payments now also [log their marker on a full disk](refused-gateway-payments-exhaust-disk.md). Three alternating runs of 10 s at 1,000 payments/s, with the JVM and three nodes on three CPUs, were too noisy to show the cost: 898 to 1,151 µs of server CPU per payment and a median of 14 to 46 ms before, and 957 to 989 µs and 42 to 82 ms after.

**Test.** `TestTokenReuseCheckCannotBeSkipped`, which was the expected failure, and `TestFirstStatementOfEarlierGatewayCannotSkipItsMarker`. `TestLateFirstStatementSeeds` used the flag to get a second context on the home. It now gets one on another participant, and still finds its planted bug, in seed 4.
