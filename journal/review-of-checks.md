# Review of the changed tests and of the manual's exceptions

A model reviewer who had written none of them compared each with its promise.

## Changed tests

| Commit | Verdict | Evidence |
|---|---|---|
| 6a4d6ead | As strict | It adds a scenario. Seed 8 finds the receipt that vouches for an older disk |
| c834c643 | As strict | Seeds 1 and 3 find its two planted bugs |
| 27b55ef5 | As strict | All four cases fail without the call of `HandlePeerRecovery` |
| 2f6c9d25 | Stricter | It also commits with that peer's vote. The simulator has no dials, so it says nothing of the 3 s round trip on sockets |
| 3d25f296 | As strict | By reading: any failure of the founding now fails it |
| 70889068 | As strict | By reading: 280 s pass after the outage, and an unrenewed snapshot lasts 203 s at most |
| 1930932b | Stricter | By reading. It takes the cost and the fully drained zones from the planner, so it would miss a mistake in those |
| 30199d4b | As strict | By reading: the names are those that a crash leaves |
| e6e442d1 | As strict | By reading: the expected failure's sequence is a regular case, which also requires the commit after the original disk's return. The fixture only gains a dependency |
| 2b76f92c | As strict | By reading: `earlier_client_test.go` has the commit without loss counts |
| 87cba381 | Weaker, reported to its owner | The feed's initial scan may restart six times, and leaving a cut-off gateway has no bound but the client's timeout |
| 759da94b | Weaker, reported to its owner | It lightened a flood and also raised the cap from 1,200 to 1,500 MiB. f7f59ac5 has restored the cap |
| b52483ad, ea71258c, 44e45410 | As strict | By reading. These are later changes, each of which comes with a fix |
| 8553e994, 12c64425 | Weaker, and repaired | They accepted an outage after any failure within 6.5 s of a return or restart. That is now 500 ms, as the manual's "few round trips" |

A first repair of the last one considered only the previous event. Three of about 5,000 sequences then failed, each with two failures 1 to 2 s apart and a restart between them, which the manual does exempt. The predicate now considers all earlier events.

## Checks that had been weakened before the release of format version 4

| Commit | Today |
|---|---|
| 00953732 | The limit of 1 s is `TestKnownIssueStarvedDrainDelaysCommits`. The starved node's leaders have their original limit again |
| bcb3b360 | The limit of 1.25 is `TestKnownIssueFeedCostOfBusiestNodeGrows` |
| c042c8f1 | The limit of 0.9 and the 300 clients are `TestKnownIssueManyClientsLoseGoodputInOverload`. The deleted test went with `transitDetector`, and a saturated link has an expected failure of its own |
| 69794502 | Fixed. `TestPromotionDoesNotQueueBehindBacklog` has the original limit for 100 seeds |
| 458de145 | The limit of 200 is `TestKnownIssueReplacementMovesReplicasTwice` |
| 7bdefc06 | As strict. With five metadata voters it kills three founders instead of two, so it restarts one for the wiped node, and then checks that the metadata partition is still unavailable |
| b8221e34 | Undone by 245f6609, with longer intervals |
| 40d8b047 | Both tests are expected failures again |
| 1adb5090 | Small machines still skip the slow tests, and say so. CI runs all |
| The manual's five exceptions | Each is fixed or a known issue. The paused connection and the metadata partition's two restarts had no line and no expected failure, and have both now |

`TestOverloadKeepsGoodputAndRecovers` passes its four failing seeds, 18, 19, 22 and 27. The page cache probe's one failure remains untraced. Of the seeded scenarios, only those of fault sequences, wrong clocks, regions and clean stops have the clock clamp or stop receipts, and none has the archive. [Earlier work](test-exemptions.md) has the measurements.

## New expected failures

Those with a control pass without their trigger, in the test itself or in the regular test that its comment names. These show less than their line of the README:

- **A round trip of 3 s.** The test shows only the 4.9 s of discarded dials. On real sockets, 24 of 48 partitions stopped for 32 s, which is how long that script's delay lasted. With a delay of 73 s they stopped for 53 s, and resumed by themselves. Connecting took 13 to 16 s, and the peers were suspected again for another 20 s. Steal time was 54 to 60%.
- **A wide snapshot.** Its script now uses 30,000 replicas per core, where nine of nine openings delayed a payment by 200 ms to 3 s, five of them by twice the control's slowest. It repeats for three minutes, so it passes only on a quiet machine with a fixed build. Noise alone could also make it fail as expected.
- **The release's stop receipt.** At a round trip of 180 ms, the release stored its receipt in time in at least two of 24 runs. The test has 400 ms, at which it stored none in 48 runs, and the current build one in each of three.
- **A wrong clock, and a client that is cut off.** The tests use the current client's remaining case of each, and no released client.
- **A burst.** The test has refusals from 300 ms after the pause, for about a second, and no refused burst.

These keep their mark:

- An archive's p99 on a starved node needs the cost of compression, which the simulator lacks. A feed and its reader cost 5% of the capacity there, and delayed no payment at 95% of it.
- The failed payments of saturated or evacuated clusters, and the 2 s during a region's return, have [no known cause](untraced-delays.md).
- Distant nodes did not count as degraded during a region's loss in the simulator, with 5 or 10 idle nodes. The README still names that case, and the one under bulk writes, as having no test.
- The archive's lag with most clocks ahead was in the manual only, and was not reproduced.

## The manual

Of the 21 places where the manual was narrower than the brief or contradicted itself, these still needed a change:

- The atomicity, the drain's 1 s, a planned switch, a snapshot's delay, a burst, a node's own load, the zone upgrade and two of the archive's guarantees did not name their exceptions. One link led to the wrong section.
- The 2 s of a crashed client did not exclude gateways. The changelog promised a recovery within a second that the README gives as 2 to 4.
- The known issues lacked restarts with five replicas, a split after a stop receipt, a paused connection and the archive's lag with fast clocks.

Beside seven busy loops, a node of version 4 kept its leaders in four runs, and no payment took over 160 ms. `docs/performance.md` marks that as a missed target. It was not measured again.
