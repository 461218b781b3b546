# A lost commit of a client with a fast clock had the status `aborted`

**Found by** a reading of the manual, which listed it as a limit. A simulator test then showed it.

**How it showed.** A client that was an hour ahead committed, and `partition recover --accept-loss` lost the record. `GetStatus` answered `aborted` instead of `expired`.

**Cause.** Only an ID's start time told whether it preceded the loss. No survivor can bound those times, since it may have been cut off before the commit.

**Fix.** A client derives the tag of an ID from its home's resumption count too, which proves without a clock that the transaction began after the loss. For an ID without that proof, a context or a record, the home logs a refusal with the state `expired`. It sends its route to a client that lacks the count. A prepared participant's query is judged by the timestamp of its record, which comes from the nodes' clocks.

**Cost.** On a partition that has had a loss, a released client gets `expired` instead of `aborted` for ever for a transaction that has left nothing there. So does any client before its first answer from that partition, and in a cluster without an identity.

**What remains.** If the fast client resends the lost commit, the partition executes it as a new one, and can then also abort it. Refusing all IDs without the proof would lock out released clients, and end a transaction of every client with a stale route as unknown. It was not built. A prepared participant whose own clock is ahead too still aborts.

**Tests.** `TestLostCommitOfClientWithFastClockIsReportedExpired` and `TestLostVoteForClientWithFastClockIsReportedExpired` fail without the fix. `TestKnownIssueLostCommitOfClientWithFastClockIsExecutedAgain` shows the rest.
