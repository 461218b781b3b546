# Replica checks

## Problem

Only the simulator compared replicas. On a real node, a wrong row stayed unnoticed until that node led, and a
damaged block until a read or a compaction ended the process.

## Decisions

**A log entry fixes the index.** Asking all replicas to stop at a future index needs no new format, but the
index is never reached if the load ends, and already passed if it is chosen too low.

**A check is registered before it is logged.** Otherwise a follower that catches up, or a replay, would scan
its partition for every old check entry. The entry holds only a random ID, and no result is stored.

**Hashes are sums over records.** Replicas cut their outcomes into blocks at their own flushes, so the order of
the stored bytes differs. Purged outcomes that remain in a block are skipped. Handoffs, change logs and most of the
partition's state are read but not hashed: an upgraded cluster can differ in them legitimately, and a false alarm
makes an operator wipe a node. 1,000 seeds with random faults had no difference.

**Rows are divided at keys whose hash is a multiple of 1,024.** Equal rows then give equal bounds, so a
missing row changes one segment, and the report names a range of about a thousand rows without a second pass.

**A check must not end the process.** Pebble reports corruption to a listener, whose default is fatal. With that,
the first weekly check would stop every node that has one old damaged block, possibly two of three at once. The listener
now does nothing, since each operation also returns the error, and only `VisitSpan` survives it.

**No automatic repair.** A difference means a bug or bad hardware, and a majority can be wrong too. Deleting
the minority would destroy the evidence.

**The background schedule has no cursor.** A partition's offset in the interval follows from its ID and the wall clock. A
cursor in the controller would restart with each change of the metadata leader, and might never reach the last partition.

## Not covered

- A block in Pebble's cache or the page cache is not read from the disk.
- The log, the retained log and the node's own keys are not read.

## Measurements

Three nodes and the driver shared three CPUs of a busy machine. A check of 1.1 GB on all replicas took 8.6 to 8.8 s. Payments at 2,000/s
had a p99 of 15.5, 15.2 and 16.1 ms during it, and 15.5, 16.7 and 11.0 ms in the runs between. An idle partition first took 0.6 s, since
followers learned of the entry's commit only with a heartbeat. Announcing it cut 17 empty partitions from 3.6 s to 0.2 s.
