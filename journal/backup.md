# Restoring a backup

## First design: a marker key

A restore must be repeatable after an interruption, yet refuse a cluster with other data. A marker key names the backup in progress. Each batch is conditional on the absence of its last key, so a rerun needs no record of progress, and a delayed commit of a dead run changes nothing.

5,000,000 rows (610 MB) into three nodes, on a 32-core machine with a load average of 34 to 84 from other processes.

| Version | 16 equal partitions | 1 partition |
|---|---|---|
| One batch at a time per file | 5.6, 8.3, 8.6 s | 41.8, 38.3, 34.1 s |
| 16 batches in flight, shared by all files | 8.5, 8.5, 9.1 s | 13.5, 14.7, 13.6 s |

The worst gap was the skewed backup, where a single file waited for one commit at a time. Sharing the permits closed most of it. The last two single-partition runs of the first version alternated with the second; the 16-partition runs did not, and their differences are within the noise of that machine.

The price is that a batch's last key no longer proves the earlier batches, so a rerun must cut the same batches. The marker includes the batch limits for that reason.

Creating the single-partition backup took 8.8 s against 1.3 s for 16 partitions, since its pages are read one after another. That was left as it is.

## Why the marker failed

Three failures were reproduced on real processes.

- An application that wrote a batch's last key between two runs made the rerun skip that batch: 1,168,445 rows reported, 1,167,930 present. Its other writes were overwritten.
- The emptiness check and the marker's insert were two transactions. A restore that paused between them for the whole of another one mixed its rows in. Starting two processes together did not show it; pausing one at twenty successive instants showed it in five runs of five.
- The claim above that a delayed commit changes nothing was wrong. Once an application deletes a batch's last key, the condition holds again and the row returns.

## The fence

Each partition has a generation and a fence flag in its replicated state, and the metadata partition has a record with the generation and the phase. Every run takes the next generation, so nothing depends on whether an earlier run is dead.

Options that were considered and not built:

- A flag in the gossiped directory is no replicated state, so a node could miss it and serve.
- A transaction that holds range locks on everything ends with its process, which is when the exclusion is needed, and it is limited to 1,024 partitions.
- A fence that expires would free a cluster whose restore dies during the second emptiness check. It would also admit applications to half a restore, unless it is confirmed on all partitions atomically. The first check keeps a serving cluster from being fenced at all. If a first row arrives between the checks and the process dies too, `backup abandon` lifts the fences and deletes nothing.

Writes under the fence are plain log entries without locks, conditions or outcomes, since repeating one writes the same rows. A rerun compares each file's range first, so it no longer needs the same batch limits. An abandon leaves its deleting phase before it lifts any fence; otherwise its rerun would delete the rows of applications.

The restore needs the `admin` role, also with `--no-split`: a fence stops the whole cluster, which no application should be able to do.

3,000,000 rows (354 MB) into three nodes that start with one partition, alternating, on a 32-core machine with a load average of 34 to 45 from other processes:

| Version | Backup of 16 files | Backup of 1 file |
|---|---|---|
| Marker, no read-back | 5.4, 6.1, 5.3 s | 9.5, 10.1, 9.4 s |
| Fence, with read-back | 7.0, 6.9, 5.6 s | 12.2, 13.1, 12.6 s |

The restore became 5 to 34% slower. The read-back is the likely cause, since a file's pages are read one after another, but it was not timed separately. A digest computed by the leader would save the transfer, but could not be compared with a file's checksum across partitions.

## Outcomes of the original cluster

The restored cluster answered `aborted` for a transaction whose effects it held, and applied a resent commit again.

- Copying the outcomes would not cover what the original commits after the backup, and their home partitions may not exist.
- A time watermark alone depends on clocks in both directions: a client that is ahead passes it, and one that is behind cannot commit.
- Recognizing *foreign* IDs by a marker needs about 48 of the 64 random bits, or an old client's ID matches by chance and its payment fails.

So the cluster recognizes its *own* IDs, by 24 bits that depend on its identity and the other 40. An untagged ID of which the home knows nothing gets a logged refusal with the state `expired`, which needs no clock. Only commits need the watermark, because old clients must still commit. It is the highest start time that the original had recorded at the backup, or the end of the restore if that is later, and tagged IDs are exempt. With 40 random bits and 50,000 transactions a second on one home partition, two IDs collide by calculation once in 28,000 years with a clock of nanoseconds.

The cost falls on old clients of a restored cluster, which get `expired` for a transaction that never reached its home. The alternative, `aborted` for every untagged ID past the watermark, is wrong for all that an original with old clients commits later. Two exceptions keep their ordinary aborts definite: a participant's query says that it has prepared the transaction, and a commit that the fence refuses leaves an aborted context.
