# A malformed identity header got a code that means "aborted"

Found by a model tester, on real processes.

**Symptom.** A call with an empty `handoffdb-cluster-identity` got `INVALID_ARGUMENT`, although its transaction stayed open or had committed.

**Cause.** The gateway checks the header before it handles the token.

**Fix.** The code is `UNAVAILABLE`, as for the identity of another cluster, and the message names the header. Aborting the transaction was rejected, because the call may be meant for another cluster.

**Cost.** A caller with a mistyped identity retries until its deadline.

**Test.** `TestGatewayRefusesCallsForAnotherCluster` in `e2e`.
