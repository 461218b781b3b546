# A learner behind a cut link was never replaced

A lead from reading the code, reproduced in the planner's test.

## Symptom

A node answered the controller, but not the voters of a partition. Its replica stayed a learner for good, and the partition had two copies.

## Cause

Only a silent node, a full disk or a missed split made a replica count as lost.

## Fix

So does a learner that its leader has not reached for `--replace-after`, while its node answers. The nodes of a silent zone keep their own rule.

## Test

`TestLearnersBehindCutLinkAreReplacedAfterTimeout` fails without the fix.
