# Reverse scans, range deletes and condition reports

## Reverse scans

The engine's own memtables only iterated forward. Walking back by repeated forward scans was rejected without a run: a page ends by
bytes, so it need not reach the end of the range. The run merger and the iterator now take a direction. Undo records of one key must
still be read forward, so a reverse snapshot read opens two iterators per key that has any.

A node of format version 3 ignores unknown fields of a range, and would answer with the *first* rows. The result therefore confirms
the options, and the client refuses one that does not. That needs no activation.

## Range deletes

| Option | Result |
|---|---|
| A range tombstone as an intent | Not built. Reads, undo records, escrow, splits, handoffs and the change log would each need a second kind of write, and under a pin every row must be copied anyway |
| The client scans and deletes | Not built. Each row would cross the network twice, and a gateway call cannot hold two statements |
| The leader deletes the rows of each page | Chosen. It is a scan and a buffered write, so every existing mechanism applies |

The page takes a shared range lock and exclusive key locks. An exclusive range lock may be granted before a certain commit is applied,
and the page would then miss that commit's inserts. A range delete returns no count, so it is a blind write: a resent or replayed
page may find other rows without changing any answer. The cost is one round trip per 256 rows, and one delete per row in a feed.

## Condition reports

The failed keys alone cannot exclude a duplicate, because the application does not know whether a split has separated the ledger row
from the balance. The outcome therefore also lists the keys that passed. A commit with a failed condition now goes on to evaluate its
floors, and so may wait for pending `Add`s as the original payment did.

**Wrong guess.** The new fields seemed harmless to older builds. But a client passes the outcome on to the other participants, whose
validation refuses unknown fields. They are now written only from format version 4 on.

## Measurements

`handoffdb bench ledger`, with 750 payments a second. Three nodes and the driver shared three CPUs, on a machine with other load. Every run verified its data, and no payment failed. Times are milliseconds.

| Steal | First 20, p50 | Latest 20, p50 | Control p99 | Ratio during the delete | Ratio after its commit |
|---|---|---|---|---|---|
| 0.5% (10 reads, a control of 3 s) | | | 4.1 | **3.70** | **5.50** |
| 1.1% | 0.527 | 0.534 | 31.5 | 0.78 | 0.86 |
| 1.9% | 0.440 | 0.450 | 9.5 | **2.20** | **2.55** |
| 5.4% | 0.543 | 0.548 | 11.2 | 1.24 | 1.55 |
| 7.4% (30 s after the commit) | 0.756 | 0.770 | 18.6 | 1.27 | 1.15 |
| 8.1% | 0.702 | 0.716 | 17.2 | 1.48 | **2.09** |
| 13.6% | 0.526 | 0.537 | 23.1 | **2.77** | 1.43 |
| 15.9% | 0.435 | 0.442 | 14.0 | **2.58** | **3.38** |

The latest entries take 1 to 2% longer than the first. **The delete misses its target of twice the control's p99:** the ratio is low only where other load has raised the control. The delete takes 6 to 12 s, and raises the nodes' CPU use from 0.6 to 1.5 cores.

During the delete, the loops take half of the profile, and memtable flushes 17%. From 4 s after the commit, the loops take 15%, and the engine's search for garbage, its compactions and its flushes 61%. All three replicas do that at once, here on the CPUs that the loops need. Nodes with cores of their own were not measured.

**Tried without a result:** intent resolutions of 32 KiB instead of 256 KiB, with a spill after every page. All those runs had 15 to 67% of steal, so they show nothing about the p99, and the change was not kept. On three nodes, the delete seemed to take up to three times as long with it. In one run of the unchanged code at 66% of steal, payments took up to 32 s and 620 failed; its data verified.

## Checks

The history checker's workload draws all three, through the Go client and the gateway. Its random seeds found three of five planted bugs.
They missed a wrong lock of a reverse page in 10,000 seeds, since their ranges fit one page, so `TestRangeSeeds` was added. A replay that
only scans turned out to be safe: its rows differ from the logged ones, and the transaction aborts.
