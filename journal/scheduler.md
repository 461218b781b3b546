# One scheduler per event loop

## Problem

A loop had one queue, and each kind of bulk work had its own guard: a fixed rate of 100 MiB/s, a throttle of 2 MiB/s
that long lock waits switched on, and two limits of 1,000 refusals per second. None knew whether the loop was busy. In the
simulator, with one queue and no guards, a commit waits 378 ms behind a burst of 1,500 reads, and a flood of status
queries cuts saturated writes from 3,282 to 350 per second. Scans and snapshot reads also ran on the loop, so a cold
row stopped all its partitions.

## Decision

Four classes run in priority order, and each but the first has a guaranteed share of the measured time. Priority alone
had failed (84322cf): peers' acknowledgements drove a handoff's copy, which starved the requests. The shares were derived, not
tuned. That of new transactions is below a first request's part of a payment, so a loop cannot start more than it finishes.

Shares divide only the loop's CPU. A window of unapplied bytes bounds the rest: the link, the log and the followers.

Twelve tuned constants were deleted, and eight added.

| Tried | Result |
|---|---|
| A turn of 2 ms | At 100 times the real CPU cost, 337 commits/s instead of about 1,000: ending a turn has a fixed cost. A turn is bounded by count again, and by 10 ms |
| Bulk callbacks in the same turn as others | Not built. They would hold back that turn's output |
| Weighted round robin with debts for all classes | Not built. One preempted urgent callback would put peers behind bulk work for many turns |

## The window

`bench large-txn --concurrency 4 --server-cores 2 --round-trip 2ms --cleanup-duration 1s`, one run each, on an otherwise idle
32-core machine. Its host was contended during all rows but the first, by an amount that was not measured per row.

| Entry KiB | Window KiB | MB each | MB/s, first and second write | Slowest payment ms | Pause ms | Extra memory MB |
|--:|--:|--:|---|--:|--:|--:|
| Before (327380f) | | 100 | 46, 48 | 69 | 37 | 166 |
| 512 | One entry | 100 | 69, 39 | 412 | 28 | 170 |
| 64 | 256 | 100 | 52, 47 | 77 | 18 | 201 |
| 128 | 384 | 100 | 42, 50 | 235 | 48 | 198 |
| 64 | 384 | 500 | 62, 48 | 137 | 32 | 195 |
| **64** | **512** | 100 | 80, 72 | 64 | 22 | 215 |

The later builds also have a new storage engine and bounded lock queues, so the first row does not isolate this change.
The chosen row was not run at 500 MB.

The limit is the busiest payee, which is read for update 59 times a second: its queue grows once a payment holds the lock for
17 ms. Every stage of replication handles an entry whole, so small entries overlap where large ones add up. On a shared
machine, before lock queues were bounded, two whole entries in flight without the throttle gave payments of 10 s. On that
machine the kept design later wrote 43 MB/s with a slowest payment of 168 ms, and an earlier build of it 39 MB/s with 574 ms.

Three guesses were tried on the shared machine, on a RAM disk, and showed no gain beyond its noise:

| Guess | Median payment while writing, ms |
|---|---|
| Go's scheduler delays the network on two cores: four cores instead | 18.0 and 19.3 became 15.7 and 19.7 |
| The leader's batch delay: none instead | 17.4 and 17.2 |
| That, and flushing output before a bulk entry is applied | 16.2 and 17.0 |

A window that follows the measured delay would suit slow links and long round trips better. It was not built, since the
shared machine's jitter exceeded any useful target. A partition now writes at most 512 KiB per replication round.

## Reads outside the loop

Pebble cannot read from its cache only, so a read cannot be tried on the loop first. Reading a scan twice would warm the
cache, but still skip its deleted rows on the loop. A job therefore scans a snapshot of the engine. The partition records the keys
written meanwhile, and the loop reads those again, so the page equals a scan at that moment and the locking is unchanged.
Repeating the job after any write was rejected, since a busy range would never finish.

Point reads keep the prefetch of `engine.md`, since a goroutine per read would slow every payment. It now also covers
the commits of started transactions, and appended entries. The first version missed undo records: a follower often applies
a pin in the same batch that appends the next write.

With a cold read of 80 ms in the simulator, a put beside a scan took 83 ms before, and takes under 20 ms.

## Remaining

[cold-reads.md](cold-reads.md) has since removed the first item, and part of the second.

- The prefetch starts only after many reads have come from the disk. A single cold point read still blocks the loop.
- Promotions, undo trims, lock tests against provisional writes and lookups of old outcomes read on the loop.
- A page is read again on the loop after 4,096 or more concurrent writes, after a large transaction's commit, or if it has 16 KiB
  and its request has waited.
- Catch-up appends and a follower's apply are urgent work, paced only by their own window and steps.
- The simulator's test of spills beside saturated writes passes with one queue too. It checks the window, not the share.
