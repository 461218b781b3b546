# A second election lost the handoff of a planned switch

Found by a model tester, on real processes, in three forms.

## Symptom

- With nodes that paused for 100 to 350 ms, 18 to 46 of 6,500 switches lost their open transaction, although no node was suspected.
- With five voters 270 ms apart, switches aborted 19 to 85 idle transactions per run.
- A switch to a node 280 ms away never ended: 22 terms in 15 s.

## Cause

1. A voter gave a candidate 200 ms, and a sealed leader gave its target 400 ms, whatever the distance and the pauses that the failure detector tolerates.
2. The first entry of a term consumes the handoff, even if its leader is deposed before it serves.
3. A voter could depose a serving leader. It ran its campaign timer, or judged a rival, in the turn in which that leader's append had arrived, and so before it knew of the leader. The term of a late response had the same effect.
4. A sealed leader stepped down before any follower had the seal, so the others could elect a leader without it.

## Fix

1. The detector publishes each peer's round trip and tolerated pause. A planned election gets the pause and two round trips. Another election gets 200 ms and two round trips, since it has no handoff to lose and a split vote should end soon.
2. A replica keeps a consumed handoff in memory, unless it learned of the entry's commit from that term's own leader. A leader that steps down without having served lists its term in its responses. A later leader uses the handoff if all terms since the seal are listed, and waits for the healthy voters' answers before it gives up. No stored format changes, and an earlier release ignores the list, so this needs no activation. `model/unserved_terms.pml` checks it.
3. A campaign is skipped while a change of leader is pending, a rival is judged after that change, and a follower of a healthy leader drops responses.
4. A sealed leader stays the leader until no healthy quorum lacks the seal, for up to 1.5 s.

A leader now logs why it took over without a handoff. A switch passes on the age of the last failover, so the benchmarks blame that failover when its winner has handed on at once. A planned election that only timed out no longer counts as a failover.

| Option | Verdict |
|---|---|
| Let only an entry of a serving leader consume the handoff | Unsafe. A leader executes statements without logging them, so its successor would revive a context without them. As a planted bug, it commits half a payment at the first seeds |
| Log a second entry before serving | Not built. It adds a round trip to each switch, and its own commit has the same window |
| Keep the handoff only across a replica's own terms | Not enough with five voters, of which another may win |
| Add the latest round trip to the catch-up's limit | A stall inflates that measurement. The limit uses the lowest of the last four |

## A target that pauses after its election

A pause that the detector tolerates now loses nothing. A longer one is a failover, and no fix is possible: its followers have acknowledged the first entry, and cannot know whether it has served since.

## Two faults that the changed timing exposed

Both failed other seeds of their tests before this change.

- A switch that a stall had started went on after the stall, so the node that recovered first got all leaders. It is now abandoned while it still awaits its target. `TestOverloadKeepsGoodputAndRecovers` (interactive, one client, factor 10) failed 5 of 32 seeds before, and none of 20 after.
- A client kept backing off a `Release` if it had seen the new leader's term before that leader. `TestLocksOfTimedOutStatementEndWithOutage` failed 11 of 60 seeds before, and none after.

## Cost

If a healthy target declines to campaign, the partition pauses for 450 to 700 ms instead of 400. A leader's handoff to its own next term takes one more round trip. A payment's path has one more comparison per applied entry.

## Tests

`TestSwitchesBesidePausesKeepTransactions`, `TestSwitchBetweenDistantNodesTakesOneElection` and `TestHandoffSurvivesLeaderThatNeverServed` failed before the fix, the first after 61 switches with five replicas. With `-sim.switch-count 100000` it lost no transaction in 100,000 switches each with three and five replicas. `TestUnservedTermSeeds` finds both planted misuses of a consumed handoff.
