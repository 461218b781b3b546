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

## Checks

The history checker's workload draws all three, through the Go client and the gateway. Its random seeds found three of five planted bugs.
They missed a wrong lock of a reverse page in 10,000 seeds, since their ranges fit one page, so `TestRangeSeeds` was added. A replay that
only scans turned out to be safe: its rows differ from the logged ones, and the transaction aborts.
