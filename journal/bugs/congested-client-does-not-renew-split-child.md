# A client with a congested link lost an open transaction in a split

Found by a model tester, on real processes.

## Symptom

Behind a queue of 4 s on the client's link, a split moved a transaction's key to the child. The transaction, which used `WithoutRebuild`, aborted.

## Cause

The parent did not forward renewals, and the client needed more than the idle timeout to find the child and renew there.

## Fix

A `KeepAlive` names the end that the partition had when the transactions first used it. If the partition has become smaller, its leader
forwards the IDs of its inherited contexts to the other partitions of that range. A faster lookup in the client was rejected by reasoning,
since it only moves the limit.

## Cost

One key per renewal, and one message per round to each voter of each child while a transaction from before the split is open.
Earlier nodes ignore the new field, and earlier clients do not send it, so both keep the bug.

## Tests

`TestRenewalOfParentKeepsTransactionOpenOnChildren` and `TestOnlyRenewalOfParentNamesSpanBeforeSplit` fail without the fix.
`TestParentForwardsRenewalToChildrenInSpan` checks what is forwarded.
