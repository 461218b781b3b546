# The first SIGTERM after a recovery of the metadata partition stored no receipt

A lead from reading the code, reproduced in the simulator.

## Symptom

After `partition recover` of the metadata partition, a node that had kept running stopped without a receipt, and so lost its votes.

## Cause

The recovery voids all registrations. A process notices that only when it polls, which it does only while a peer is absent.

## Fix

A stop that finds itself unregistered registers as usual, and tries again. A newer process of the node still refuses it.

## Test

`TestFirstStopAfterRecoveryOfMetadataStoresReceipt` fails without the fix.
