# The loss of a region stopped the partitions that were moving between its zones

Found by a model tester, on real processes.

## Symptom

A replica moved from `a/1` to `a/2` while region a was lost. The partition had four voters, two of them in that region.

## Cause

A move used a joint quorum only within one zone. That rule predates regions.

## Fix

It compares the regions. A domain has one voter more than at the start and the end only if it holds both the source and the destination, so that covers zones and regions with three or five replicas.
Such a move logs one more entry.

## Test

The case "move within a region" of `TestPlanChange` fails without the fix.
