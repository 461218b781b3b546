# The timestamp of a snapshot

Problem: a snapshot included commits that began after `OpenSnapshot` had returned (finding 3
of `promise-check.md`).

The timestamp is the highest clock of the pinned partitions. A partition with a lower clock
advanced it only at the snapshot's first read there, and until then gave its commits timestamps
below the snapshot's. `TestSnapshotExcludesCommitsThatBeginAfterItIsOpen` puts one clock an hour
ahead, and failed in all eight cases: with no event, a switch, a failover or a split, each
between the pins and the return or after the return.

The checker bounded a snapshot's reads only by the time at which each read returned. It now records
when the snapshot was opened. With that rule and the old client, 1 of 200 seeds of `TestSeeds`
failed. Three runs of `verify` on one machine did not, since all nodes share a clock there.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait until all clocks have passed the timestamp | Needs a bound on the skew |
| The client proposes a timestamp slightly in the future with `Pin`, and a second round follows only if a clock is above it | Saves a round and one entry of four. But a client's clock would move every partition's, and `Pin` is logged as it is, so a new field needs a new format version |
| Send `Pin` again with the timestamp | The same new field, and an entry even where the clock has passed |
| A second round of reads without keys (chosen) | No new field, and an older server handles it correctly |

The round is skipped if all pins report the same clock, as one partition does. A partition
logs an entry only if its clock is below the timestamp. The first read would have logged the same
entry, so a scan or a backup logs nothing more than before. The clock is replicated state that a
split's child inherits, and the round follows splits as the pins do. An empty read does not wait
for prepared transactions, whose commits began earlier.

Two commits during `OpenSnapshot` can still be ordered against real time.

## What `verify` cost on a large cluster

`verify --endpoints` raised the payments' median from 12 to 36 ms on 3,000 partitions (`scale.md`).
At its start it sends each partition two `Locate` requests and one `ListTransactions`, and logs
nothing. The cost came from the 5% of its steps that open a snapshot from its first key to its last.
Its four prefixes were spread evenly, so each snapshot pinned three quarters of all partitions to
read a few keys on four. Each partition logged a pin, an unpin and an undo trim, and saved undo records
for its payments meanwhile. The prefixes are now on four adjacent partitions.

Three nodes with 1,000 partitions, `bench payments --rate 500` for 12 s and `verify` with its default
workers, all on the same 4 cores. The rows alternated, three times. The servers were the same
processes throughout.

| `verify` | Log entries | Payments' p50, ms | p99, ms | Commits of `verify` |
|---|---|---|---|---|
| Not running | 9,414 to 9,875 | 2.4, 2.9, 3.1 | 7, 12, 16 | |
| Spread, without the second round | 212,595 to 247,440 | 19, 19, 26 | 84, 90, 109 | 1,864 to 2,084 |
| Spread, with it | 231,552 to 279,726 | 24, 24, 29 | 101, 113, 130 | 1,494 to 1,712 |
| Adjacent, with it | 31,733 to 34,745 | 3.6, 4.5, 4.6 | 20, 24, 44 | 5,712 to 6,393 |

The second round alone costs such a wide, sparsely read snapshot about a fifth of its throughput.
The run on 3,000 partitions has not been repeated.

Not tried: an unpin starts an undo trim even if the partition wrote nothing while it was pinned.
Skipping that would save one entry of four, but changes what applying an entry does.
