# A burst of small responses closed a transferring gateway connection

Found by a model tester who tried the fix of [hidden scans](small-calls-hide-stalled-gateway-scans.md).

## Symptom

Five connections read large rows at 50 Mbit/s, and each made one burst of 800 small calls. The gateway closed two to four as stalled.

## Cause

A response was subtracted from the written bytes when it was queued, seconds before it was written. That interval's progress was negative.

## Fix

An interval in which a connection writes, but queues more unrelated bytes than that, says nothing about its progress. Only the third
such interval in a row counts as a stall. A timeout for whole messages was rejected by reasoning, since it closes slower links.

## Cost

Busy connections with unread scans can last three checks instead of one. While a pool is full, a transferring connection is still closed if it
completes no large message and its other responses are queued faster than its link carries them for three checks, or equally fast, within 4 KiB, for one.

## Test

A [later fix](declined-payments-hide-stalled-gateway-scans.md) replaced this one and its test. Nothing is subtracted any more. `TestSlowScanIsNotStalled` checks a slow transfer among small responses.
