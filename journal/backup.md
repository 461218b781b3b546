# Restoring a backup

## Problem

A restore must be repeatable after an interruption, yet refuse a cluster with other data. A marker key names the backup in progress. Each batch is conditional on the absence of its last key, so a rerun needs no record of progress, and a delayed commit of a dead run changes nothing.

## Measurements

5,000,000 rows (610 MB) into three nodes, on a 32-core machine with a load average of 34 to 84 from other processes.

| Version | 16 equal partitions | 1 partition |
|---|---|---|
| One batch at a time per file | 5.6, 8.3, 8.6 s | 41.8, 38.3, 34.1 s |
| 16 batches in flight, shared by all files | 8.5, 8.5, 9.1 s | 13.5, 14.7, 13.6 s |

The worst gap was the skewed backup, where a single file waited for one commit at a time. Sharing the permits closed most of it. The last two single-partition runs of the first version alternated with the second; the 16-partition runs did not, and their differences are within the noise of that machine.

The price is that a batch's last key no longer proves the earlier batches, so a rerun must cut the same batches. The marker includes the batch limits for that reason.

Creating the single-partition backup took 8.8 s against 1.3 s for 16 partitions, since its pages are read one after another. That was left as it is.
