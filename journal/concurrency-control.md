# Concurrency control and versions

Problem: serializable interactive transactions, range reads included, whose state a
leader can hand to its successor.

## Locks

Strict two-phase locking was the first design and stayed. Optimistic validation would
need no handoff of reads, but the workload's Zipf payees are read for update at up to 100
payments/s each, where it turns waiting into retries. It was not built.

Three departures from the first design, all decided by reasoning, not by measurement:

- **Queues are ordered by age, not arrival.** With arrival order, an old shared request
  behind a young exclusive one waits for a transaction that it has no right to abort, and
  the deadlock has no edge to break. With age order every cycle contains an older waiter on
  a younger holder. It also removes queue order from the handoff: resent requests sort
  themselves back into place.
- **No recorded result per statement.** Statements hold only puts and deletes, which are
  idempotent, and their locks are still held, so a repeat is executed again. This keeps
  results out of the handoff, and lets a statement be divided after a split.
- **Modes are a bit set.** Shared and Credit conflict with each other and not with
  themselves, and together equal Exclusive, so upgrade is an OR.

A plain `Get` takes no lock and ignores holders that are still open. It must wait for
prepared ones, whose commit may be acknowledged. Waiting only for those present at its
arrival is wrong with credits: it could see a later credit and miss an earlier, acknowledged
one. It therefore queues like a shared request and reads at an instant with none.

The first lock table kept range locks in a slice and retested every waiter on a release.
Review showed both to be quadratic; it now has an interval index, and a waiter depends on
one blocker.

## The limit that remains

A payee at 100 payments/s is stable only while its lock is held for less than 10 ms. In a
saturating closed loop the workers pile up on such keys: p50 12 to 16 ms against p99 of 0.2
to 1.1 s, and on an overloaded machine throughput fell from 22,900 to 8,300 payments/s.

A cross-partition holder keeps its lock for two replication rounds, although its commit is
certain after the first. The next writer now gets the key when the outcome is proposed, and
reads the value from the holder's write set. Shared reads, credits and scans still wait for
the apply, so no scan needs an overlay. On three 2-core machines 2 ms apart, with
`--rate 1200 --cross-partition 1 --accounts 20000`, alternating:

| | p50 ms | p99 ms | Slowest ms |
|---|---|---|---|
| Before | 12.8, 12.5, 13.4 | 73, 64, 71 | 208, 234, 208 |
| After | 12.1, 12.1, 12.3 | 37, 36, 38 | 75, 69, 77 |

Releasing a single-partition commit's locks at proposal would return values that are not yet
durable, and was not built. `locking-contention.md` shortens the hold time further, and
changes when an older waiter wounds.

## Versions

The first design versioned every row. That costs an iterator seek per read, and garbage
collection, to serve snapshots that are rare. Rows are instead updated in place, and a
snapshot pins its partitions through the log; only then do writes save undo records. With no
pin there is nothing to collect. The price is up to three log entries per partition and
snapshot: pin, clock advance and unpin.

The clock is replicated state and timestamps are assigned at apply, so a new leader cannot
commit below a timestamp at which the old one served a read, and nothing has to be reserved.

Wrong guess: that a read-only transaction could skip the log on any number of partitions.
It exchanges no timestamp, so under clock skew it and a snapshot could see two commits in
opposite orders. Advancing clocks only where a pin exists does not fix that, because the
chain can pass through a partition outside the snapshot. A reader of several partitions now
commits through the log.
