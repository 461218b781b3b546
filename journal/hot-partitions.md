# Hot partitions

## Problem

A partition runs on one loop. One that received 1.5 times that loop's capacity shed a third of its
payments for ever: splits followed only size, and the leader balancer cannot divide one partition.

## Decisions

**One sample per loop, not a meter per partition.** A loop keeps 512 samples of (partition, lowest key,
highest key), about 200 a second, with a random stride. A request costs 2.2 ns on average and no
allocation (`BenchmarkSampleRequest`, 20,000 requests/s). The memory is independent of the replica
count, and the same sample gives the rates, reads included, and the split key. The alternative of
starting a reservoir when a partition becomes hot adds its fill time to every step.

**Saturation is the trigger, not a request rate.** A rate threshold depends on the hardware and on the
requests. Splits cannot be undone and turn local payments into two-partition ones, so they also need
spare capacity among the voters, and twice the mean partition's load.

**A request counts for both sides if it has keys on both.** A hot payee with uniform payers then has no
split key, which is right: its side would still see every request.

**Increasing keys.** A key must divide the older and the newer half of the samples. That is not enough in an
overload, where delayed requests mix with fresh ones and some key divides both halves. So the newer
half must also lie within the older half's keys. A budget bounds whatever passes both tests.

**The controller polls.** A quiet cluster is observed every 10 s, which would use half of the 20 s.
A load-only status costs a node nothing per replica, and is asked every round. A round lasts 10 ms per node,
so beyond 300 nodes each step is slower than 3 s. A controller on each node would avoid that, but
two of them would pick the same target. It was not built.

**A split includes the transfer of the child,** which saves one wait for a fresh sample per step. The first
version chose the least loaded node before the split. The child's loop follows from its ID, so it could land on that
node's busiest loop, where the cooldown pinned it: one seed of 16 needed eight splits and missed the target. The
target is now chosen once the ID is known.

## What the first runs showed

- **An overloaded loop refused the controller's reads of the metadata partition** for over 10 s. No
  split, and no replacement of a dead node, could happen meanwhile. That partition is now exempt from refusals.
- The relief of a saturated node moved eight idle leaders, and once the hot one, which only moved the
  saturation and pinned that leader. It now skips both kinds.
- **With payments across two hot partitions, no split ever succeeded** (0 in 8 seeds). A split parked prepares for 50 ms,
  but in an overload a transaction stays prepared for longer. The hold is now three times the oldest prepared
  transaction's age, up to 400 ms. A round also has one load split, since two partitions would each park what the
  other waits for. The two changes were not measured separately.
- The smoothed commit rate stayed with the parent of a split, and began at 0 for the child. It now restarts as a mean.
- Leaders that kept moving in the simulator were stalls: a flush of the write buffer takes 350 ms at its CPU slowdown.

## Results

In the simulator, three nodes got 1.5 times one partition's capacity. All 48 runs had 95% goodput from 20 s on, at most
eight splits and no abort: 16 seeds each with two and with four loops and 20% distant payees, and 16 with four loops and every
payment across two hot partitions. With one loop per node, an earlier version missed it in 8 of 8 seeds. Each node then also
follows the other two thirds, and all three stay saturated at 75 to 90% of the offered load.

Real processes ran `bench hot-range --duration 25s` on three CPUs of a shared machine. So that the cluster had more capacity than
one partition, each node had one loop and a quota of 3.5 ms per 10 ms. That is the simulator's worst layout. The runs alternated with
`--balance-after 24h`, and none had an abort.

| Load | `recovery_seconds` | Shed | Without splits: `recovery_seconds` | Shed |
|---|---|---|---|---|
| 1.25 times 6,200 to 6,700/s | 19, 4, 17 | 6,832, 7,715, 5,016 | Never | 32,835, 45,367, 52,576 |
| 1.5 times 6,100 to 7,200/s | 20, never, 22 | 36,729, 45,860, 25,028 | Never | 95,372, 73,571, 102,649 |

The first row precedes the two changes to the hold and the child's leader. Its runs first reached 95% after 4 s, and two had a later dip.
At 1.5 the three nodes are at their joint limit. With `--cross-partition 0.8` at 1.25, the range was split but did not recover, since
most payments then span partitions. Nodes with several free cores were not measured.
