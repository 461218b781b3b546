# Named snapshots

## Problem

A snapshot opened at midnight landed 29 ms to 3.2 s late, and disagreed with the ledger about the day of up to 196 payments. Only its opener could read it.

## Design

The metadata partition holds a versioned catalog, as for feeds, and a client sends it to every partition. A partition pins a snapshot if its clock has not passed the timestamp. Undo records begin when the clock does. A snapshot taken now is an ordinary one with a cut, whose versions the named pin takes over.

| Option | Decision |
|---|---|
| Named pins in the list of ordinary pins | Rejected. Any reader learns the ID, and could unpin it. That list also has timers, renewals and cuts, and is sorted by timestamp only because each pin takes the current clock |
| A state for deletion in the catalog | First judged unnecessary, since a repeated deletion sends the catalog again. That was wrong; see below |
| A read that advances the clock up to 1 s ahead, like other snapshot reads | Rejected for named pins, since it would move the last commits of a day to the next |
| An expiry 24 hours after the timestamp, by the partition's clock | Built, then removed; see below |

## The expiry

The first version expired a snapshot, so that a forgotten one could not fill the disks. Seeds 131, 183, 215 and 285 of `TestNamedSnapshotSeeds` failed: an unclamped clock had jumped by 38 to 505 hours, and destroyed a snapshot that cannot be taken again. A safe expiry needs elapsed time that is logged, as for ordinary pins, starting at the snapshot's time and agreed with the catalog. That is not built.

## Forgotten snapshots

No expiry bounds the space anyway: the undo records of one day at 100,000 payments a second exceed most disks. The limit is therefore the space itself, as for feeds.

| Option | Decision |
|---|---|
| A partition that refuses writes for lack of space drops its oldest named pin | Chosen. It needs no wall clock, and also covers pins that the catalog has lost. It ends a snapshot even if something else has filled the disks, so `--survive-full-disk` opts out |
| The same at the first refusal | Built first. It ended snapshots in 10 of 300 seeds, whose disks were full for seconds. The shortage must now last a minute |
| Only an alert | Not enough by itself, since payments would still stop until someone acts. `SnapshotIsOld` comes first, after a day |
| A byte budget per partition | Rejected. It would end snapshots on disks with room, and 30,000 budgets add up to no bound |

## A second reading

The code was read again independently of its writing. No wrong answer was found, but two faults, each now with a test in `internal/harness/sim/snapshot/named_test.go`:

- An interrupted deletion removed the catalog's entry first. The remaining partitions kept undo records for ever, and no list or alert could show it. The entry now stays as `deleting`.
- The versions of both catalogs took the unclamped wall time. After a metadata leader whose clock was an hour ahead, and a loss of the metadata partition, the partitions ignored all catalogs for an hour, and each creation failed with "snapshot time has passed". They now take the clamped time.

## Checks

Without the expiry, seeds 1 to 1,000 pass. They compare each snapshot with a feed read up to its timestamp. Each of the five planted bugs fails one of the first seven seeds.

## Measurements

One run each, with three nodes and the client on three CPUs of a shared machine:

| Run | Result |
|---|---|
| 16 partitions, 1,000 payments/s, five switches a second | The waiting scan of 33,482 rows ended 0.2 s after the snapshot's time. Its balances summed exactly, and a scan after the run was identical |
| 3,000 partitions, 300 payments/s | Creation with `--at` took 0.3 s, the first scan 3.7 s, and the deletion 0.2 s. The slowest payment took 54 ms, and 38 ms before the creation |
| 30,000 partitions | The cluster was not ready within 100 s on those CPUs |

### 30,000 partitions

Founding them on three nodes with one CPU each did not end within two minutes: the nodes spent their time on pre-votes. This cluster was founded with 6,000 and split, which took 140 s. A client offered 200 payments a second between random partitions, open loop, on the same three CPUs of a machine with a load of 50 to 100. Four readers scanned a quarter each.

| Phase | Duration, s | Payment p99, ms | Slowest payment, ms |
|---|---|---|---|
| Before | 8 | 45, 101, 19 | 75, 118, 39 |
| Creation with a future time | 3.3, 2.6, 5.0 | 117, 50, 162 | 150, 61, 194 |
| Waiting, until 2 s after that time | 19, 19, 17 | 43, 48, 92 | 142, 117, 187 |
| First scan | 18, 23, 30 | 80, 81, 85 | 142, 140, 135 |
| Deletion | 5.2, 5.3, 6.0 | 257, 91, 106 | 375, 132, 197 |
| After | 5 | 334, 57, 246 | 514, 85, 283 |

Steal time was 4.7%, 1.9% and 10%. Each snapshot had exactly the payments up to its time. The target of 100 ms is not met here. The waiting phase, in which the snapshot does nothing, misses it too, so a node with 30,000 replicas per core cannot show the snapshot's own share. The median rose from 2-4 ms to 10-21 ms during the creation. The deletion's trims are the worst part, and are not paced like ordinary unpins.

### Faults on real processes

`TestSnapshotsAndFeedAgreeWithReturnedTimestamps` runs payments, interrupted creations and a feed on four nodes, under switches, splits, moves, kills and pauses. Five runs of 40 to 45 s, three with `-ledger-partitions` of 1,200 or 1,500 and one with `-ledger-bulk-mib 500`, checked 269 snapshots and 215,000 payments without a difference.

On three disks of 800 MiB, overwrites under a forgotten snapshot were refused from 31 s on. The snapshot ended at 91 s, and a second later 145 MiB were in use and writes succeeded.

## Reads from followers

A follower answers if its applied entries have the pin and a resolved timestamp at or above the snapshot's. Otherwise it redirects, and the client asks the leader, which also advances an idle clock.

| Option | Decision |
|---|---|
| A follower that waits until it has caught up | Rejected. It would need its own queues, timeouts and outage handling, which the leader has |
| Followers by default | Rejected. With evenly spread leaders it gains nothing, a paused follower costs a second, and a stale one serves a snapshot for a moment after its deletion |

The planted bug that compares the clock instead of the resolved timestamp fails seed 23. Throughput is not measured, and the gateway and the Java client read only from leaders.
