# Escrow: concurrent Adds with a floor or a ceiling

## Problem

`AddWithFloor` took the exclusive lock, so one account paid out once per commit round. With the
payee on another partition and a 2 ms round trip, that hold time is 6.4 ms
(`locking-contention.md`). Only unbounded credits of at most 2^38 ran concurrently.

## Design

The leader keeps, per key, the sums of the pending negative and positive deltas, and the tightest
pending floor and ceiling. An Add is admitted if it and all pending ones hold in every subset and
order, refused if it fails on the whole interval of possible values, and otherwise waits. A test
compares the verdicts with an exhaustive search, also at the ends of the 64-bit range.

| Decision | Alternative, and why not |
|---|---|
| Reserve when the record is proposed | Reserving with the lock would put reservations into handoffs and splits, and let an open transaction leave others undecided. Adds arrive only with the commit, so nothing is gained |
| Store sums, and read the value at each check | Storing the interval needs the value when a new leader rebuilds it: one read per prepared key during the switch. The sums may wrap around, but their total with the value is exact |
| Check the pending Adds' bounds too | Admission order would be a valid serial order without that. But snapshots order commits by timestamp, and a prepared Add can get a later one from another participant |
| Combine a transaction's Adds on a key into one delta and range | The log allows one write per key. A total that overflows, or an empty range, takes the exclusive lock |
| Log the result if a one-partition commit meets no pending Add | Logging every debit as a delta would make each follower read the payer's row. Not measured separately |
| An undecided Add queues for the exclusive lock | A queue of its own would need its own deadlines, wounds and limits. It first drops its credit lock, or two such waiters would deadlock as upgrades. It is woken once decided, so a transaction that an outage keeps prepared blocks only the Adds that depend on it |

Why snapshots are safe: take any Add and those with lower timestamps, and of these the one that was
admitted last. Everything applied by then has a lower timestamp than that one, so the rest of the set
was pending or that Add itself, and its check covered this order.

A format-1 replica applies a negative delta correctly, and a format-1 leader only admits credits
beside it, which cannot break a floor. It assumes that pending deltas are at most 2^38, and knows no
ceiling. So debits use escrow at once, and larger deltas and ceilings wait for version 2.

## An account that stays at its floor

A waiting debit stops younger Adds, credits too. In the first version a resumed queue ran in order of
age: a credit became pending, the next debit was undecided because of it, and the round ended.
Simulated, with equally many workers that credit 1 and debit 3, in 300 ms plus the time to finish,
for two seeds:

| Workers of each kind | Credits, in order of age | Credits, bounded Adds first |
|---|---|---|
| 32 | 197, 207 | 383, 425 |
| 256 | 1,040, 1,045 | 2,146, 2,449 |

The 32 workers alone commit about 1,150 credits, so this case still costs two thirds of their rate. With
debits of 1, which the credits cover, they commit 970.

Not built: letting credits pass a waiting debit. The head of the queue would then always be
undecided, so excess debits would queue until their deadlines instead of being refused, and they
would wound the younger credits that they wait for.

## Cost

| Pending Adds on the key | 1 | 1,000 | 1,000,000 |
|---|---|---|---|
| Check, reserve and release with distinct floors, on a shared machine | 270 ns | 87 ns | 372 ns |

The first column allocates the key's record each time. A whole prepare and commit beside 100,000
pending debits first took 1,483 µs against 27 µs alone, with the unit tests' 1 KiB write buffer. The
cause was not escrow: every flush walked all prepare records. It now takes 57 µs against 41.

## Throughput

`bench hot-account --accounts 100000` on a 32-core machine, in runs of 2 to 5 s with a switch every
second. All were verified, and every rundown ended at its floor without a wrong refusal.

| Build | Workers | `--debit --round-trip 2ms`, payments/s |
|---|---|---|
| First version | 512 | 16,745, 16,606, 16,748 |
| A little later, one run each | 128; 1,024; 4,096 | 8,177; 21,538; 14,248 |
| Final, on a host with other load | 1,024 | 11,220, 19,151, 20,201 |

In the last row the machine's CPUs waited 104, 26 and 4 s for their host, in 14 s each. The target of 20,000 is
thus met without margin, and only on an idle host.

Wrong guess: that the account's loop limited the first row. Profiles put it at about 70%. A payment takes
15 ms even with 128 workers, so 512 were too few, and the default is now 1,024. At 4,096 the slowest
payment took 4 s, which was not investigated. Per payment, the account's loop spends about 7 µs on
finding the ledger key absent, several times what escrow costs.

Credits without a delay and with 512 workers first fell from 27,060–27,300/s to 26,190–26,350/s, since
the leader read and formatted the value a second time. It now skips that for admitted Adds. On the
loaded host, and together with other changes, they went from 15,176, 22,920 and 26,496/s to 12,290,
24,346 and 27,203/s in alternating runs.

## Checking

The history checker compared each floor with extreme sums, which needed one floor per key. It now
searches the orders of a key's adds. Failing seeds of 400 with a planted bug:

| Bug | Seeds |
|---|---|
| Pending deltas are ignored | 90 |
| An undecided Add is refused | 88 |
| A new leader has no reservations | 2 |
| The bounds of pending Adds are ignored | 0 |

The last needs a snapshot between two reordered commits. Only the unit tests find it.
