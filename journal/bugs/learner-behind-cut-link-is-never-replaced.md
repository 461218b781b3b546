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

## A regression

A model tester then cut a node off from all but the controller's. Its learners were replaced, which made it the emptiest node, and balancing moved healthy partitions onto it. One crash then stopped them. The planner ignored cut links, and the nodes forgot one as soon as they shared no partition. A member now stays monitored while it is unreachable. Balancing uses no destination with a cut link to the other replicas, and a replacement prefers one without. `TestBalancerGivesNoReplicaToCutOffNode` fails without that.

A link between nodes that were never peers, or that have both restarted since, is unknown until a move uses it.
