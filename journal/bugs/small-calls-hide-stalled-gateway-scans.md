# Small calls hid a gateway connection's stalled scans

Found by a model tester who tried the fix of [closed transfers](gateway-closes-transferring-connections.md).

## Symptom

Four connections left 64 scans each unread, and kept making small `Get` calls. Another client's scan waited until its deadline.

## Cause

The stall check counted the bytes of all streams, so unrelated responses counted as progress of the scans.

## Fix

The size of each small unary response, plus an estimate of its frames, is subtracted from the connection's written bytes.

## Cost

The size is subtracted when the response is queued. While a pool is full, a burst of small responses that exceeds what a slow link
carries between two checks can thus make its connection count as stalled. Error responses still count as progress.

## Tests

A [later fix](declined-payments-hide-stalled-gateway-scans.md) replaced this one and its test. `TestOtherResponsesDoNotHideUnreadScan` covers the case.
