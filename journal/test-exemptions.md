# Exemptions that remain in the fault tests

## The write buffer of the overload test

`TestOverloadKeepsGoodputAndRecovers` runs loops that are 150 times slower than a real core, and requires commits within 250 ms
after the overload. For one-shot payments it enlarges the write buffer, so that no flush happens. A flush of the default 256 KiB
takes about 350 ms there, which stands for 2.3 ms on a real core.

| Write buffer | Result |
|---|---|
| Enlarged for one-shot payments, as committed | Seeds 18, 19, 22 and 27 of the first 30 fail, with 88 to 90% of the capacity instead of at least 90%. Seed 18 also has a payment of 270 ms |
| The default | Seed 1 fails in two of 16 cases, with payments of 257 and 570 ms |
| Divided by 150 for all kinds, so that a flush takes its real time | 20 of 30 seeds fail, with payments of 251 to 414 ms. The cause was not traced |
| Divided by 150 for one-shot payments only | The first 12 seeds pass |

The last row replaces one special setting by another, so the test was left as it is. A flush still runs in one callback, also for
[a large entry](bugs/large-commit-stalls-event-loop.md), where users do notice it. The exemption ended later, when
[the size of a flush began to follow the loop's speed](bugs/flush-delays-payments-on-slow-loop.md).

## The workers of `verify`

The default of 12 workers cannot exceed a loop's minimum of 64 permits, so nothing is shed. CI now also runs `verify` with its
maximum of 256 workers. Fourteen such runs of 20 s, with seeds 2 to 12 on three CPUs, and one with 200 workers, verified. Whether
they shed a call after an election was not measured. That trigger needed thousands of waiting calls on real processes, and the
simulator's seeds cover it.

## A child behind a blocked parent

The mistake seeds still exempt it, since [the bug](bugs/child-behind-blocked-parent-has-two-copies.md) is open.

## Real-process tests on small machines

The 238 tests of `e2e` take about 1,800 s in total, and `go test` runs two at a time on two cores. One such run, beside other work, reached the timeout of 10 minutes with most still waiting.
Below six cores, the package therefore skips the slow areas unless `-run` or `-skip` is given. CI runs all. The rest takes about 270 s on two cores.

The same run failed `TestLaggingNodeCatchesUpAfterLogTruncation` by its timeout, and `TestProbeFailsOnlyForRowsOutsideThePageCache`, which found no cold row.

- The first wrote until the log was truncated, which the default cache size of a large machine delays to 512 MiB. Six such clusters on three CPUs took 39 to 55 s of their 90. With `--cache-size 256MiB` the log is truncated at its minimum of 128 MiB, and they take 14 to 17 s. The test runs on small machines again.
- The second did not fail in 253 runs on busy CPUs. The 213 that counted found 38 to 40 cold rows of 40, and no compaction replaced a table. On tmpfs and overlayfs it skips. Its cause is unknown, and the test is unchanged.

## Limits that were relaxed after a failure

Each original limit is an expected failure beside the relaxed test. One that only some seeds miss searches the seeds, since any change of the nodes changes every run.

| Expected failure | Original limit | Measured |
|---|---|---|
| `TestKnownIssueStarvedDrainDelaysCommits` | Commits within 1 s | 1.4 s |
| `TestKnownIssueManyClientsLoseGoodputInOverload` | 0.9 of the capacity | 0.89 with 100 clients, and 0 to 0.16 with 300 |
| `TestKnownIssueFeedCostOfBusiestNodeGrows` | 1.25 times at twice the nodes | 1.02 to 1.31, by seed |
| `TestKnownIssuePromotionQueuesBehindBacklog` | A voter after 30 ms | 57 ms, in one or two seeds of 100 |
| `TestKnownIssueReplacementMovesReplicasTwice` | 200 moves | 266 |

Two attempts showed no bug in the simulator. The delay beside a snapshot of 30,000 partitions followed the slowdown of the loops and not the number of partitions: 143 ms with 400 at 75 times, and 41 ms with 1,000 at 30 times. A bulk delete with the batch priority raised the p99 only from 11 to 12 ms.
