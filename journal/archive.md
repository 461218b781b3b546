# The continuous archive

## Problem

A disaster lost everything since the last full backup. That passed through one process, held one cluster-wide snapshot for its whole duration, and restored only its own instant.

## Decisions

Only the chosen option of each row was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who uploads the changes | A node reads a *shard* of many partitions with the ordinary feed reader | Each leader uploads its partition's log: 30,000 objects every 2 s, a second reader of splits, and blocking I/O next to the state machines |
| Which changes a piece of the base copy already has | Those up to the timestamp of its own one-partition snapshot. The feed already guarantees that a snapshot equals the changes up to its timestamp | Skipping by partition ID and log index, which needs rules for splits and intents, and a new kind of read |
| Two nodes on one shard | Allowed. An object's name fixes its content, and a reader takes each timestamp once | Leases, which need clocks or fencing at the destination |
| Who assigns shards | The leader of the metadata partition polls tasks on the nodes, and stores their progress in one row | Nodes that poll the metadata and use their failure detectors, which watch only the peers that share a replica, and miss a node that cannot write |
| Exactly-once `Add`s in a restore | Fold the log per key in a temporary Pebble store, merge it with the base copy, and write final values | Replaying into the cluster, which is not repeatable after a kill, and writes each hot key many times |
| Loading the rows | The existing fenced writes and read-back, sent by the nodes | Ingesting table files. It is the only way to 200 MB/s per node, and needs a new log entry whose payload every replica fetches. Not built |
| Encryption | age, with a public key | A symmetric key, which the cluster would have to store |
| After a gap | A new feed and base copy, without an operator | An error until someone reacts, during which nothing is archived |

A client's own order comes from `Commit.previous_timestamp`. A leader ignores one that is over a second ahead of its wall time. Verifying it, as a snapshot read does, would make every partition survey all others once one clock is wrong.

## Wrong guesses

- **The lag after a lost zone.** The estimate was 8 s. With six nodes on three busy CPUs, zones stopped and killed in turn, a switch every 200 ms, splits and a base copy every 15 s, it reached 10.1 s. Each new generation or coordinator tried the silent nodes again for 1.5 s, and a moved task waited a whole period before its first upload. With both changed at once, the same script reached 5.4 s, on a less busy machine. Both restores, onto four nodes, had every balance equal to its ledger.
- **Shards share no clock.** A feed reader advances only its own range. A shard with a fast clock dated its commits above the others' progress, so a restore lacked them while the lag looked normal. Found by reading. Polls now carry the highest progress.
- **Batch priority does not protect latency from a base copy,** whose reads and compression run outside the loops. Hence the pacer.

## Measurements

All on a shared machine with a load average of 35 to 90, on three CPUs.

| Base copy of 377 MB, one node on two CPUs | MB/s |
|---|--:|
| One shard per node. The scan is a chain of round trips, and used 1.07 cores | 62 |
| Two shards | 95 |

That is 16 ms of CPU per MB: 31% scan, 37% zstd on nearly random values, and most of the rest in sockets and allocation. The target of 200 MB/s needs a reader of the local engine, or no compression.

| p99 in ms, with three nodes and the load on three CPUs | Control | During a base copy |
|---|---|---|
| 6,000 payments/s, not paced | 16, 25, 20 | 66, 60, 51 |
| 6,000 payments/s, copying a fifth of the time | 35, 19, 26 | 50, 34, 72 |
| 5,000 payments/s, the same | 16, 20, 15 | 38, 37, 30 |
| 5,000 payments/s, two tasks per node that each copy a tenth of the time | 26, 15, 12 | 31, 39, 42 |

The archive without a base copy had 41, 21 and 26 ms in the third series, and 19, 25 and 75 ms in the fourth. The target of 1.5 times is missed here: the paced copy adds about 17% to the CPU time of the nodes, on CPUs that are already 80% busy. It has not been measured with cores of their own for the nodes.

A restore of those rows took 5.7 s on one node, and 7.8 s on three that shared three CPUs. Applying the entries and flushing the engine dominate. A replay of 454,392 payments took 5.7 s on one node, a third of its CPU time in the memtable of the temporary store.

An archive added 4% and 12% to the CPU time of 4,000 payments/s in 150 partitions, and 9%, −1% and 14% at 5,000 in 30. With 3,000 idle partitions, a node went from 0.02 to 0.14 cores.

## Open

- The coordinator and the tasks use goroutines and real files, so the simulator does not run them, and they have no planted bugs.
- A log task that has moved returns to its first node only with the next generation or coordinator.
- Planning a restore lists every log object of the generations that it may use: 43,000 per shard and day.
