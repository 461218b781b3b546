# Large responses hid a gateway connection's stalled scans

Found by a model tester who tried the fix for [small responses](small-calls-hide-stalled-gateway-scans.md).

## Symptom

Four connections left 64 scans each unread, and kept reading rows of 20 KB. Another client's scan waited until its deadline.

## Cause

Only responses below 16 KiB were excluded from the progress of the scans.

## Fix

Each share counts its own unrelated bytes. For the scans, these are all successful unary responses.

## Cost

One more atomic addition per small response. By reading, error responses still count as progress of scans, pages of scans as that of
large responses, and small requests as that of large ones.

## Test

A [later fix](declined-payments-hide-stalled-gateway-scans.md) replaced this one and its test. `TestOtherResponsesDoNotHideUnreadScan` covers the case.
