# The repeated loss report omitted the payments of a replaced partition

A lead from reading the code, reproduced in the simulator.

## Symptom

Diverged logs had given two ranges one partition ID. `partition recover` replaced the first, and was interrupted. `partition recover --report` then listed no payment of the replaced partition.

## Cause

The report took an ID for lost only if no partition had it. That holds after a complete run, but here the second range still did.

## Fix

It treats each of `ReplacedIds` as lost, as the first report does.

## Test

`TestRepeatedReportListsPaymentOfReplacedPartition` fails without the fix.
