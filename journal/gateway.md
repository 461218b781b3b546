# A stateless gateway

## Problem

The Go client drives its own commit, and its safety rests on one fact that it knows: whether it has sent Commit. A gateway that resumes a transaction from a token does not know that. An earlier copy of the same call, or a later call, may be running on another gateway with other routes. Serializing `Txn` into a token and running the client's code unchanged is wrong in five ways. They were found by reading the leader's code before writing the gateway.

| Failure of the plain design | Rule |
|---|---|
| A delayed statement meets a prepared context, fails, and sends Finish(aborted) to participants of a transaction that commits. A timeout likewise rolls back a transaction whose caller is about to resend. | Only the home decides an abort. Participants hear of it afterwards, and a timeout changes nothing. |
| Requests are numbered one by one. A call that needed several, after a split or for large values, leaves the context ahead of the token, so its resent copy is refused. | All requests of a call have one number. A partition therefore gets all writes of a call in one request. |
| A commit with an old token omits a participant, and commits half of the writes. | Every statement also reaches the home, in parallel, and a commit is numbered below any statement from the same token. |
| A commit credits a key by `Add` on a partition that the token does not name. It commits, the partition splits, and the resent commit goes to the child, which has no record and applies it again. | After choosing its participants, such a commit asks the home whether the transaction is still undecided. A partition splits only while nothing is prepared, so that excludes an earlier application. |
| Two copies see different splits. One finds all its participants prepared, but their records name a further one that is not. | Votes count only if they echo this copy's participant lists. Otherwise the home decides. |

With the third and the fourth rule removed, `TestGatewayRefusesCommitWithStaleToken` saw a stale commit succeed, and `TestGatewayCommitResentAfterSplitIsAppliedOnce` saw a double credit. The randomized test of concurrent copies passed in that run, so it does not replace them. The Spin model does not cover detached transactions.

## History checks

The workload of package `history` runs through gateways too. It sends each call to a random gateway, gives a twelfth of the calls less than 3 ms, discards a twelfth of the definite answers, and resends. The answers of `Rollback` count as status answers, and `INVALID_ARGUMENT` or `ALREADY_EXISTS` fails the run.

A third of the workers of `verify` use it. 32 runs of 60 s committed 76,243 gateway transactions without a violation. But such a run has only a few splits, and three of the five rules concern splits. The simulator therefore calls the gateway's service directly, and executes a tenth of the calls up to 3 s after their caller has resent them. 25,300 seeds of `TestGatewaySeeds` passed, so neither check found a defect.

To show that the simulator can, four rules were removed one at a time:

| Removed | First failing seed |
|---|---|
| Only the home aborts a failed commit | 3 |
| Only the home aborts after a failed statement | 10 |
| Votes must echo the participant lists | 70 |
| The query to the home before a commit that adds a partition | 418 |

The rule against stale tokens is not tested this way, because the workload never sends one.

## Options that were not built

- **A sealing call before Commit**, which fixes the participants in the token. It costs every commit a round trip to the gateway. The query to the home is paid only by commits that add a partition.
- **A one-shot call without Begin.** After a timeout, its caller would have no ID to ask about.
- **An absolute deadline in the token.** It would compare the clocks of two gateways. The token holds a duration, and the home's context enforces it.
- **Merging the token's ranges into the route cache.** One bad token would then misroute all callers. The gateway asks the partition instead, when the token is newer than its cache.

## Cost

Sequential payments on two partitions, three runs each, on a busy shared machine: 2.66, 2.36 and 2.36 ms with the Go client, and 4.39, 5.13 and 4.94 ms through the gateway, which adds three gRPC calls. The token had 86 bytes. Throughput was not measured.

A delayed copy of an old statement aborts a healthy transaction, because the gateway cannot tell it from a different statement with a stale token, whose writes may have reached a participant. gRPC's cancellation normally stops that copy first.

## An identical resent `Commit` that gets `ALREADY_EXISTS`

A model tester saw this once, after an abandoned `Execute`, with correct effects. It is the manual's "invalid `Commit` on a transaction that has committed". The caller breaks rule 3, and commits through another gateway without the unanswered `Execute`. The gateway that remembers that `Execute` refuses the resent `Commit`, tries to abort, and finds the commit. A caller that resends the `Execute` first gets success from both. `TestResentCommitIsInvalidOnlyIfItOmitsUnansweredStatement` shows both cases. The tester's own run was not available, so that it took this path is an inference.
