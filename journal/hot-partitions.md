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

**A split includes the transfer of the child,** which saves one wait for a fresh sample per step.

## What the first runs showed

- **An overloaded loop refused the controller's reads of the metadata partition** for over 10 s. No
  split, and no replacement of a dead node, could happen meanwhile. That partition is now exempt from refusals.
- The relief of a saturated node moved eight idle leaders, and once the hot one, which only moved the
  saturation and pinned that leader. It now skips both kinds.
- The smoothed commit rate stayed with the parent of a split, and began at 0 for the child. It now restarts as a mean.
- Leaders that kept moving in the simulator were stalls: a flush of the write buffer takes 350 ms at its CPU slowdown.

## Results

Simulator, three nodes, 1.5 times one partition's capacity, 20% distant payees, eight seeds each:

| Loops per node | Seeds with 95% goodput from 20 s on | Splits | Aborts |
|---|---|---|---|
| 1 | 0 | 4 to 6 | |
| 2 | 8 | 3 to 7 | 0 |
| 4 | 8 | 3 or 4 | 0 |

With one loop, every node also follows the other two thirds, and all three stay saturated at 75 to 90% of the offered load.
