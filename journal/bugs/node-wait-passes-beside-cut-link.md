# `node wait --caught-up` succeeded although the next stop cost a majority

Found by a model tester, on real processes.

## Symptom

The link between nodes 1 and 3 was cut. The wait succeeded, `node list` showed no detail, and SIGTERM of node 2 stopped all partitions. It also succeeded in the first 5 s of a node's isolation.

## Cause

The check looked only at the replicas' states and the descriptors. Faults that leave a running node its votes appear in neither. A full or stalled disk is of the same kind.

## Fix

The wait continues while a node has a fault of its disk, or cannot reach a running node with which it shares a partition. `node list` names those nodes.

An upgrade therefore cannot pass this step beside a full disk until the disk has space.

## Test

`TestClusterHasNotCaughtUpBesideFaultOfRunningNode` fails without the fix in each of its three cases.
