# Overlapping payments that waited for a lock starved a read

Found by a model tester who tried the fix of [reads that aborted payments](reader-scan-aborts-prepared-payment.md).

## Symptom

Payments were prepared at a merchant while they waited for a batch job on another partition. A `Get` of the merchant timed out after 30 s.

## Cause

A read lets writers pass while it waits for a slow holder, and the age that counts as slow stopped growing at 2 s. A blocked
payment stays prepared for up to 2.5 s, so there was always a slow holder.

## Fix

The age has no cap. It becomes twice the age at which the last slow holder ended, which also takes fewer rounds than doubling.

## Cost

Behind overlapping slow holders, writers can queue for twice the age of the previous one.

## Tests

`TestWritersPreparedBeyondAbandonedDelayDoNotStarveRead` fails without the fix.
