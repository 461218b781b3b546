# A lost commit of a client with a fast clock had the status `aborted`

**Found by** a reading of the manual, which listed it as a limit. A simulator test then showed it.

**How it showed.** A client that was an hour ahead committed, and `partition recover --accept-loss` lost the record. `GetStatus` answered `aborted` instead of `expired`.

**Cause.** Only an ID's start time told whether it preceded the loss. No survivor can bound those times, since it may have been cut off before the commit.

**Fix.** A client derives the tag of an ID from its home's resumption count too, which proves without a clock that the transaction began after the loss. For an ID without that proof, a context or a record, the home logs a refusal with the state `expired`. It sends its route to a client that lacks the count. A prepared participant's query is judged by the timestamp of its record, which comes from the nodes' clocks.

**Cost.** On a partition that has had a loss, a released client gets `expired` instead of `aborted` for ever for a transaction that has left nothing there. So does any client before its first answer from that partition, and in a cluster without an identity.

**A resent commit** of the fast client was still executed as a new one. Refusing all IDs without the proof would have locked out released clients, and ended a transaction of every client with a stale route as unknown. Instead, each repeated copy of a commit states the age of the first, by a monotonic clock, and a partition refuses it if that precedes its loss.

A detached commit has no known age, so its home requires the tag. A flag in the token exempts those of earlier builds. A gateway takes the resumption count from its node's directory, so an idle one issues no stale token. A Go program that calls `BeginDetached` with a stale route gets one expired outcome per partition.

**A leader with a fast clock** still missed the loss, since it compared the age on its wall clock. A home now also refuses an ID without the tag if its first copy is older than the replica's state in this process, by the monotonic clock. That costs a client with a stale route one expired outcome, if it resends a commit to a node that has restarted since the first copy. `TestLeaderWithFastClockDoesNotExecuteLostCommitAgain` fails without the fix.

**What remains.** Released clients send neither the age nor the flag, so the nodes cannot tell their resent commit from a new one (`TestKnownIssueLostCommitOfReleasedClientWithFastClockIsExecutedAgain`). A participant other than the home has no tag to check, so it compares the age only on its wall clock. A prepared participant whose own clock is ahead too still aborts. `TestKnownIssueParticipantWithFastClockPreparesLostCommitAgain` and `TestKnownIssueParticipantWithFastClockReportsLostCommitAsAborted` show both, with node clocks that change around the command, since it refuses a mismatch. An exact fix would put every participant's resumption count into the commit and the prepare record. That changes the protocol, and was not attempted.

These other signs of a released client's resent commit were rejected by reasoning:

| Sign | Why it fails |
|---|---|
| A start time in the leader's future | Every new commit of that client has one too, and the resent one has none if it arrives late enough |
| The old range generation, if a resumption raised it | The client can look up the new route before it resends, and new commits with a stale route would end as unknown |
| A connection that precedes the loss | The survivor was down or cut off, so the connection is new |

[`Inspect`](lost-commit-inspected-as-undecided.md) had the same fault as `GetStatus`.

**Tests.** `TestLostCommitOfClientWithFastClockIsReportedExpired`, `TestLostVoteForClientWithFastClockIsReportedExpired` and `TestLostCommitOfClientWithFastClockIsNotExecutedAgain` fail without the fixes. `TestRedirectedCommitOfClientThatMissedLossSucceeds` and `TestGatewayThatWasIdleDuringLossCommitsAfterIt` check that stale routes cost nothing.

[Loss counts](../loss-counts.md) have since closed what remained for current clients, and replaced the expected-failure tests. [Earlier clients](earlier-client-executes-lost-commit-again.md) are refused where only a clock could tell.
