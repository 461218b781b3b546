# Two of five replicas that failed again during their catch-up were never demoted

Found by a model tester, on real processes. The early promotion of the fourth and fifth voter had caused it, before its release.

## Symptom

Two demoted replicas returned, and failed again before they had caught up. Both stayed voters. The next restart of another replica waited for them,
and so did the recovery of their replacements.

## Cause

A demotion waited while any other voter was lagging. That rule dates from [three replicas](../early-promotion.md), where there is at most one. Two dead ones blocked each other.

## Fix

A demotion waits only if the healthy voters that are not lagging would be no majority after it. With three voters that is the same rule. It changes only when
a demotion is proposed, and no quorum.

## Test

`TestTwoDeadLaggingVotersAreDemoted`, with an intact, old or empty disk at the restart, fails without the fix.
