# Lock table and snapshot reads on large inputs

The first lock table kept range locks in a list and rescanned a key's whole queue
after every grant. The simulator never showed it, since its runs have few
transactions. Benchmarks with large inputs did. All numbers are single runs on 4
cores of a shared AMD EPYC machine.

| Case | Before | After | Change |
|---|---|---|---|
| One key lock beside 100,000 range locks | 3.4 ms | 0.8 µs | Interval tree for each mode |
| Queue and serve 10,000 credits on one key | 1,016 ms | 20 ms | A waiter depends on one blocker |
| The same with exclusive locks | 423 ms | 26 ms | The same |
| 10,000 writes by an owner of 12,000 ranges | 2,940 ms | 75 ms | Own rights from the interval tree |
| Uncontended key lock and release | 523 ns | 388 ns | |

The first three and the last are `go test ./internal/txn/lock -bench .`.

## Waking

Each waiter registers with one holder, or with the youngest older waiter that it
conflicts with. A release tests only its own dependents. Registering with the
oldest waiter instead would retest the whole queue after each grant, so it was
not built.

## Wounding

Every waiter used to list all its blockers every 100 ms, which costs waiters times
holders. Now only the head of a queue does. The first version exempted only
waiters behind a conflicting waiter. That missed readers behind prepared credits,
which do not conflict with each other: 4,000 of them behind 5,000 credits took
about 0.9 s per round. A waiter behind an older one of the same mode is now exempt
too. The model test checks that every deadlock still has a head that may abort a
younger holder.

## Undo records

A snapshot read visited every undo record of a key, because a credit can be applied
after one with a later timestamp: 2,001 iterator steps after 2,000 credits. An undo
key now holds the partition's clock and closed timestamp. The read seeks past
records whose clock is below its timestamp, and stops at the first whose closed
timestamp is above it: at most 50 steps. Keying records by commit timestamp was
rejected without measurement, since a late credit would have to rewrite all later
records.

## Thin locks

A key lock that no other request has met is not in the tree, but a record in its owner's buffer. The reasons and figures
are in [the journal of the planned switch](handoff.md#active-transactions-and-the-end-of-the-background-copy).
