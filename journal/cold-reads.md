# Point reads that never wait on a loop

## Problem

Rows were prefetched only while more than 3% of file reads were slow, and only after 64 of them. A lone cold row therefore
stopped its loop, and so did the first cold rows after a quiet period. The simulator hid this: its engine reported disk
reads as soon as any row was cold. Beyond 256 prefetches, requests also read on the loop.

## Decision

The engine's direct reads of tables made an exact test possible. `Probe` is a point read whose file reads use `preadv2` with
`RWF_NOWAIT`. A warm row lands in the value cache, so the `Get` that follows reads no file. For a cold one the kernel begins
the read, so the rows of one request load in parallel. The monitor and its five constants are gone, and prefetches beyond the
limit now wait in a queue.

| Alternative | Why not |
|---|---|
| Probe on the connection's goroutine | Not run. One client's reads would share a core, and that goroutine cannot see provisional writes |
| Fail inside the statement, and run it again | Not built. Every caller of `Get` would have to undo its locks and reservations |
| `mincore` before each read | Not run. It needs a mapping of each table, and a second system call |
| Decode each appended entry for its keys | Not run. A follower would decode a handoff twice. It now only walks the fields of commits and prepares |
| A blocking read where `RWF_NOWAIT` is refused | It would stall loops silently on such file systems. They get a background job per row instead |

A first version let followers probe uncommitted provisional writes, which only a leader's lock test reads. Both followers
then held the partition for the 80 ms of the simulated read, and the new test of lock tests failed.

## Measurements

The builds before and after alternated on 8 CPUs of a machine with load averages of 50 to 100. Its disk was shared.

| `bench payments` | Before | After |
|---|---|---|
| Warm and saturated for 6 s: payments per core-second | 5,806; 5,506; 5,395 | 5,374; 5,909; 5,116 |
| Cold, 750 payments/s: p99 ms | 20; 8; 49; 33; 16 | 18; 11; 10; 44; 26 |
| The same: p99 ms after a switch | 21; 7; 39; 33; 16 | 8; 16; 10; 43; 22 |
| Cold and saturated: payments per core-second | 2,123; 2,346; 2,024; 1,795; 1,863 | 2,189; 1,825; 1,855; 1,404; 1,792 |

The cold runs had 1 million accounts with `--old-ledger-rows 10`, lasted 8 s, and switched every 200 ms. A script evicted all
tables from the page cache every 500 ms. One warm run at the same rate had a p99 of 19 ms, so the noise exceeds any effect on
latency. A cold read takes under 0.2 ms on this disk; the gain is shown only in the simulator, where it takes 80 ms.

The cold, saturated median fell by 10%. The likely cause is that a failed probe is a lookup of its own, and submits the disk
read on the loop. It was not profiled. In a warm profile, the probes of requests took 12% of a node's CPU, since they now make
the first read. The added work was at most 2%: 1.1% for all later calls of `Get`, and 0.9% for the probes of entries.

## Memory for indexes and filters

The 137 tables of that data set had 2.37 GB and 10.6 million rows. Their filters took 13 MB and their indexes 32 MB, which is 1.9%
of the data. The resident set grew by 55 MB. With a warm page cache, the engine opened in 0.16 s, and had loaded all after 0.34 s.

By arithmetic, 100 GB need 1.9 GB. A node with 8 GB allows them 1 GB, so its memory stays bounded, but about 47 GB of its bottom
level have neither in memory. A lookup there makes three file reads instead of one, and so does one for an absent key, which
otherwise makes none. With no table resident and 11 layers, an account and its absent ledger key took 33 reads and 119 µs from
the page cache, against 1.1 reads and 16 µs. Only one layer would be affected, so about six reads are expected.

The default was kept, since another gigabyte would come out of the page cache, where the same blocks take half the space.
Keeping every filter, and dropping only indexes, would spare the absent keys for 0.56 GB. It was not built.

## Remaining

Pebble's iterators cannot be probed. Promotions, undo trims and range lock tests therefore still read on the loop. A job that
reads ahead would double their cost, and would have to hold back the followers for each entry even when all is warm.
Outcomes are loaded in the background only for a client's status query.
