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

## Not done

Followers serve no reads. The delay of payments at 30,000 partitions is not measured.
