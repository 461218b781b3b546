# Busy keys and deadlines

## The problem

A key that is read for update serves about 150 transactions a second at a 2 ms round trip. At ten
times that rate, in the simulator, the key fell to 111/s, and other payments of the same client and
partition went from a p99 of 9 ms to 2.1 s. The only limit was 1,024 waiters per loop. It was reported
as an overload, so the client throttled the whole partition. A commit that waited for a lock until its
context ended had an unknown outcome, since the leader knew no deadline.

Simulated figures use the real client, a 2 ms round trip unless stated, and a 1 ms sync. Real ones
are single runs of `bench hot-key` on eight reserved CPUs of a shared machine with a load average of
40 to 70, and with the data in memory where stated.

## Decisions

- **The refusal is an abort with the cause "conflict",** and the key travels beside the outcome. No
  admission mechanism sees it, the log needs no new format, and a refused commit is definite even
  after resends and on several partitions.
- **A wait ends before the deadline,** statements too. Dropping only the late ones would make every
  grant of a full queue happen at the edge of a deadline, and its commit end as unknown.
- **The leader assigns rerun times.** A long queue on the leader would be simpler and exact, but a
  waiter holds its payer's lock on another partition. A queue in the client does nothing for 3,000
  clients with one call each. Neither was built.
- **A queued request gives up its new locks only behind an older transaction.** Otherwise the oldest
  could alternate between two keys for ever.
- **Clients of format version 1** cannot be given a time, and their retry budget would fail a burst
  that used to complete. They get a queue of 10 s, and then a budgeted abort whose text names the key.

## Estimating a turn

The assigned times are only as good as the estimate at the moment of the refusal. A lasting overload
needs an estimate that is not too low, and a burst one that is not too high.

| Variant | Ten times the rate: refusal p99, slowest | Burst on loopback, 30 s deadline, data in memory |
|---|---|---|
| Shortest of the first 32 turns, then the mean; times up to the deadline | 1,369 and 1,757 ms | |
| Times up to three quarters of it, and none after an overflow | 967 and 1,766 ms | 8,000 of 8,000, at 73% of the key's rate |
| Mean, without the turns that had over 64 arrivals | 11 and 20 ms | 1,751 of 8,000 |
| Mean, after a grace period in the leader's queue (kept) | 9 and 14 ms | 6,000 of 6,000, at 93% |

Wrong guesses: that the shortest turn is close to the mean, which holds in the simulator but not on a
busy machine; and that a burst is recognized by its arrivals. The client stays busy with the refusals
after the arrivals have ended, and that estimate was five times too high.

Dropping only the longest turn failed after a second of slow links: at 100 payments/s the slowest took
1.74 s, against 1.11 s without any bound. Capping each turn at twice the median gave 1.13 s.

Before a lasting overload was denied further times, its commits had a median of 1.7 s with a 2 s
deadline. It is now 0.12 s.

## Reads that are later upgraded

With `Get` instead of `GetForUpdate`, nothing queued: all readers were admitted, and all but one were
wounded. The leader now locks such a key exclusively for its readers, from a deadlock of two upgrades
until a holder does not write it. 2,000 simulated calls at 1,000/s, with a 1 s deadline:

| Build | Committed | Attempts | Unknown outcomes |
|---|---|---|---|
| Before | 271 | 48,722 | 274 |
| Bounded queue | 286 | 45,225 | 223 |
| Also with exclusive reads | 421 | 2,102 | 0 |

## Few accounts

256 simulated closed loops at a 0.2 ms round trip, one seed. Each cell has payments/s, attempts per
payment and the slowest payment.

| Accounts, payee | Before | After |
|---|---|---|
| 2, read | 577, 1.7, 0.52 s | 627, 1.6, 1.18 s |
| 10, read | 1,281, 1.7, 0.24 s | 1,988, 1.6, 0.25 s |
| 2, `Add` | 568, 2.3, 0.49 s | 545, 2.9, 0.57 s |
| 10, `Add` | 1,569, 1.7, 0.23 s | 1,613, 1.6, 0.23 s |

Payments that read both accounts in one statement no longer deadlock on two accounts. Their reruns
are now assigned ones, since 256 waiters exceed 100 ms. I did not find why the slowest one doubled.
With `Add`, the payer's value has been returned before the payee is known, so that deadlock remains.

## On an idle machine

Three alternating runs each on 32 cores, of commit 327380f and of a build that also has the other
changes of the same day, such as the scheduler.

| Benchmark | Before | After |
|---|---|---|
| `hot-key --round-trip 2ms --duration 3s`: the key's rate against its best of 140/s | | 1.01, 0.99, 1.00 |
| Slowest refusal in ms | | 6.8, 8.1, 7.2 |
| The other payments' p99 against the control | | 1.09, 1.16, 1.03 |
| A pause of 1 s at 60% of capacity, two-core nodes, standard payees: slowest payment in s | 2.75, 1.02, 4.51 | 0.75, 1.45, 1.28 |
| `payments --accounts 2 --partitions 1`: payments/s | 716, 734, 738 | 707, 767, 679 |
| Its aborts per payment | 1.4 | 1.7 to 1.8 |

## What no bound can do

A backlog on a key drains at the key's rate less the arrivals. After a second of slow links at 180
payments/s, which exceeds the key's rate, the slowest took 3.2 s before and 3.3 s after. A payment
with a 30 s deadline still waits for such a key, only without locks. A shorter deadline or `Add` is
the remedy.
