# `bench hot-range` fails payments, and its slowest take over 10 s

**Found by** the benchmark: 2 to 5% of its payments failed, and the slowest took 12 to 14 s. It is traced, and only partly fixed.
`TestKnownIssueHotRangeRefusesAndDelaysPayments` shows the rest at twice the capacity. At 1.5 times, 1 of 12 simulated runs had refusals, and 3 took over 10 s.

## Causes

The trace is the controller's view of each loop, in each round, on eight CPUs.

1. **The first split comes after about 4 s, and refusals after 2.** A loop's saturation is averaged over 2 to 4 s, and must be seen in two rounds. At 1.5 times a capacity of 33,000/s, the
   excess until then is 66,000 payments. In one run, 25,083 were refused as a lasting overload, and 22,412 by the driver, which keeps at most 32,768 in flight. All that follows the documented rules.
2. **The backlog stayed in the parent's queue.** A waiting call followed a new leader, but not a split. With its permit it met `RANGE_CHANGED`, and then committed on the parent and
   every child, also those without one of its keys. After the load had ended, such a backlog drained at 500 to 2,800 requests/s on a loop that can serve 70,000.
3. **A stale call gets only the lowest quarter of a window,** so it waits until its loop is almost idle. That is the remaining part of the slowest payment.

## Fix of the second

A split wakes the waiting calls. A transaction that has sent nothing then keeps only the partitions of its keys, with a new home and ID unless the caller knows the ID.
`TestTransactionThatWaitsForPermitMovesToChildOfSplit` fails without that.

## Attempt on the first

[The draft](../drafts/split-on-growing-backlog.patch) reports each loop's backlog, and splits once that exceeds 0.4 s and has grown between two rounds 250 ms apart. It needs `go generate ./api`.
The first split came after 1.7 s. It was not kept, since splits cannot be undone and no run on real processes showed fewer failures.

| Simulator, eight runs | Slowest payment, s | Median | Splits | Failed |
|---|---|--:|---|--:|
| Before | 4.4 to 9.5 | 6.2 | 2 to 5 | 198, in one run |
| The fix | 3.1 to 6.0 | 5.6 | 3 | 0 |
| The draft alone | 2.4 to 9.1 | 5.3 | 2 to 5 | 0 |
| Both | 2.0 to 10.8 | 4.2 | 2 to 4 | 0 |

Real processes could not rank them. On eight CPUs, the nodes and the driver together lack the capacity for the offered load: every variant failed 31,000 to 193,000 payments, with a slowest of 9 to 14 s.
On 12 CPUs, all but two runs had 30 to 60% steal time. Six runs before failed 0 to 46,759 payments, three with the fix 0, 36,218 and 0, and three with both 26,119, 27,424 and 0.
