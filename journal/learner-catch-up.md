# A learner that never caught up

The archive described here has been replaced by the [retained log](retained-log.md).

Finding 4 of [the promise check](promise-check.md): a 300 MB partition with 1.5 MB of open
transactions and two planned switches a second was copied six times. There were two causes, and
the second was visible only after the first was fixed.

## Method

Three server processes on loopback, each with one loop and `--split-size 2GiB`. A proxy limits what
node 3 receives. The driver, which is not in the repository, loads one partition with random
1,000-byte rows, keeps 24 transactions of 64 KB open, switches between nodes 1 and 2 every 500 ms
(3.1 MB/s of log), writes at a fixed rate, and restarts node 3 on an empty disk. Up to six such
clusters and the simulator shared 8 cores, so latencies are only indicative.

## Cause 1: the retained log was 32 MiB, not 64

A log above its budget was cut to half of it. It also held older entries when the copy began, so
only 32 MiB after the snapshot's index were certain to remain. In an instrumented run, the copies
began with 9, 36, 34 and 54 MB in memory, and 55 to 65 MB were logged between two offers. Both
voters cut their logs every 10 s. That explains why 45 MB per copy had been enough to fail.

Cutting less would only move the limit: a copy of 1 GiB at 20 MB/s outlasts 190 MB of this log.

| Option | Verdict |
|---|---|
| A memory budget that grows with the transfer | Not built. It approaches the partition's size, on each voter and for each transfer |
| The receiver spools the entries to disk | Not built. It needs a second replication stream that follows the leader, continues during the ingestion and the replay, and hands over to Raft |
| Reading old entries from the node's log | Not built. That log has no index, and a copy would pin all partitions' records |
| The voters move old entries to the engine | Chosen. Raft reads them through its storage interface, so no transfer protocol changes |

While a replica receives a snapshot, the others write what exceeds their memory budget to Pebble, in
pages of 256 KiB. After the snapshot, a flag in the leader's appends keeps that going until the
receiver is close. Pages are deleted once all replicas have them, 5 s after the last notice or flag,
on a full disk, and at startup. Above 8 GiB on a node, a replica deletes its older half. The cost is
that both voters write the partition's log once more, for as long as the catch-up lasts.

Only a snapshot starts the archive. A follower that merely lags still gets four times the memory
budget on the leader, so that a short lag at peak load adds no disk writes.

## Cause 2: each switch discarded the appends in flight

With the archive alone, a learner behind a 6 MB/s link installed one snapshot and then received
430 MB in 72 s without catching up with 3.3 MB/s. Each leader queued Raft's window of 8 MiB, more than the
link carries in a term. The learner drops appends of an old term, and they delay those of the next.

During a catch-up, a follower's window is now 256 KiB plus an eighth of what it has acknowledged in
the term. A fixed small window would limit links with a long round trip, and lowering Raft's own
would limit every partition. Neither was measured. At 6 MB/s, about 82% of the link now carries new
entries, so the link must exceed the log rate by about an eighth plus 0.5 MB per switch.

## Results

Seconds from the restart until the partition has three voters, in three alternating runs. "No"
means not within the time limit. Every run with the archive needed one snapshot.

| Rows | Link | Log | Limit | Before | Archive only | Archive and window |
|---|---|---|---|---|---|---|
| 300 MB | 20 MB/s | 3.3 MB/s | 70 s | No, 66.3, no | 25.1, 25.3, 27.1 | 19.6, 20.1, 19.7 |
| 100 MB | 6 MB/s | 3.3 MB/s | 90 s | No (one run) | No, no, no | 54.0, 54.7, 55.1 |
| 1 GiB | 20 MB/s | 3.3 MB/s | 150 s | No, no, no | Not run | 72.1, 72.4, 68.2 |
| 1 GiB | 60 MB/s | 33 MB/s | 100 s | No, no, no | Not run | 56.5, 76.5, 51.3 |

The voters' peak resident memory fell from 380–478 MiB to 305–358 MiB. No write failed. In the last
row, the writes' p99 was 89, 36 and 39 ms before, and 34, 137 and 15 ms after. In one further run each
of rows 2 and 3, the new voter stayed current for 30 s more under the same load.

`TestLearnerCatchesUpWhenSnapshotOutlastsLogInMemory` is the scaled case. Without the archive, the
learner is not promoted within 60 simulated seconds. Without the window, its slow link takes too long.

## What remains

- A snapshot begins again if its sender fails. It moved one chunk per round trip until [it was streamed](snapshots.md).
- A voter that restarts loses its archive. If it leads before the catch-up ends, it sends a new snapshot.
- Links with a long round trip, and several partitions that catch up at once, were not measured.
- In three early runs, 10 to 20 of the 24 open transactions were lost, and the two runs whose
  counters were read showed timeouts. A keep-alive that arrives after its context's copy does not
  reach the new leader, as a simulated switch at each keep-alive confirms. The runs in the
  table use `WithoutIdleExpiry`, except the single run in row 2.
