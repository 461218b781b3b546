# The slow first copy of a gateway commit credited the payee again

Found by a model tester, on real processes.

## Symptom

A gateway with a stale route was slow, and the caller resent the commit to another one, where it succeeded. The payee's partition then
split again. A few seconds later, the payee had received 60 for 30.

## Cause

The slow gateway's status query covered only the participants that it had chosen by then. After `RANGE_CHANGED` it added the children
without a new query. They waited for their parent's vote, but the other copy had never involved that parent. The newest child had no
record, prepared the credit, and applied it once the home answered `committed`.

## Fix

A gateway repeats the query after each split that adds a participant without a context (`checkUndecided`). Independently, a participant
[discards writes that the outcome does not list](resent-gateway-commit-applies-twice-after-split.md), which protects released gateways.

## Cost

A gateway's commit that meets an unknown split makes one more status query.

## Tests

`TestDetachedCommitAsksHomeBeforeItAddsChild` in `client` failed before the fix. The original case passes with both parts, and with only
that of the nodes. `TestResentCommitSeeds` requires that no gateway sends a credit to a partition that was created after its commit. With
the query undone, as a planted bug, seed 20 failed.
