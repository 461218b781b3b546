# Many clients after a failover

With 3,000 clients at 80% of the capacity, a node's pause of 2 s delayed payments by up to 38 s. This continues `renewed-permits.md`.

Unless stated otherwise, figures are single runs of three one-core nodes and a driver on eight CPUs of a shared machine, whose disk other
benchmarks used. One build's capacity varied from 15,000 to 24,000 payments/s within an hour, and steal time stayed below 1%. The traces come
from a build that printed, every 250 ms, each node's CPU time, requests by type, window and latencies, and each slow payment's attempts.

## What the trace showed

Two nodes commit about 80% of what three do. So "80% of the capacity" was all that the remaining nodes had, and any loss of throughput was an overload.
`bench failover --remaining-capacity` now measures the two. In a collapse at 16,300 offered payments/s, they committed about 12,000 with 85 to 100% of their cores.

| Feedback | Evidence |
|---|---|
| Each client holds a permit, so after a stall the window of 300 was exceeded by 1,100 to 1,900. Turns took 10 to 20 ms, and a lock is held for about six | A busy key's turn rose from 3 to 30–50 ms, so every key above 25 payments/s had a growing queue. Each node refused 400 to 1,200 waiters per second, with a rollback and a release each |
| Each connection with a pending response borrowed 64 KiB | A turn that answered 1,500 clients allocated 100 MB. `appendFrame` took 12% of the node, and collections followed each other |
| A withheld permit costs an `AcquirePermits`, a seventh of a payment | Up to 80% of the statements had one |
| Stale calls had no precedence in a long queue, and otherwise only a quarter of the window | The slowest payment waited 19.6 of its 19.7 s for a permit, while others took 100 ms |
| In a long queue the load counted twice, although a sparse client's grant starts no series | 1,400 clients waited while the node used 75 to 85% of its core |
| Every call of over 100 ms watched for leader changes, and repeated that after each change for 1.5 s | 8,000 watches per second and node when leaders moved back. The driver then ran out of CPU time, and renewals followed from 750 ms on |

## Decisions

A first request that is its transaction's only one holds no lock. It can therefore wait in the node, which costs no message and keeps the order of arrival.
The earlier attempt (`admission-by-active-transactions.md`) replaced the permits by such a queue. This one only absorbs the backlog of a stall, and only for
many clients, so the permits still decide an overload.

| Change | Its own gain |
|---|---|
| 16 single requests per turn | In a closed loop of 1,024 on two nodes, a key's turn fell from 35–45 to 13–25 ms, for 3% of the rate (17,500 against 18,100/s). With 8 per turn the rate was 11% lower |
| Small send buffers | 3,000 pending responses take 3 MB instead of 197. Not timed alone |
| The loop's queue, outside the window | At 14,000/s, together with the first row: the slowest payment took 1.8 s against 4.0 and 2.0 s |
| After a stall, sparse clients keep their permits, and stale calls have precedence in a long queue too | Simulated seeds with a payment of over 1 s, from 4 s after the pause: 3 of 60 against over 30. One client has 2 |
| Grants stop before renewals do, and a client awaits the renewal of its queued request | Requests for permits fell from 7,000 to under 1,000 per second and node |
| A resent request precedes the loop's queue | At 80% of three nodes' capacity, 0.76 to 0.99 committed within 1 s, against 0.47 to 1.00. Six and seven runs, half of them with a queue of 150 ms, which made no difference |
| Watches only while a call waits, and later behind a reported queue | 100 to 600 per second and node during the backlog. Not measured alone |

## What failed

- **First requests to several partitions in the class of started transactions.** Commits then queued behind them, and the simulated capacity fell from 131 to 74/s.
  That also made the test of the pause pass, since it offers a fraction of the capacity.
- **Withholding renewals for stale calls in a long queue.** It gives the order of arrival, but the requests for permits took all the spare capacity.
- **Counting unused grants for 50 ms.** Outdated requests get four permits each, so the queue drained a second later.
- **Giving a late grant to a stale call.** 8 of 60 seeds missed the limit instead of 3, and a burst passed for a lasting overload.
- **These rules in any overload, not only after a stall.** The goodput of 100 simulated clients fell from 0.90 to 0.86.
- **Precedence for any small stale backlog.** It fell to 0.79.
- **No queries for a prepared holder's outcome during a backlog.** They take a fifth of a simulated loop in the remaining bad seeds, but omitting them for 250 ms changed nothing.

The wrong guess was that hot keys or the window's size were the cause. Each feedback alone costs 5 to 15%, and only their sum exceeds the spare 20%.
One set of runs was useless, because a node was pinned to the CPU that takes the disk's interrupts.

## Result

An idle 32-core machine ran these side by side, three times, alternating with c7a7146a, which already has the small buffers. No run of the first two rows failed a payment, and all verified their data.

```sh
handoffdb bench failover --faults pause --fault-duration 2s --repeats 1 --settle-duration 3s --clients 3000 --server-cores 1 \
    --capacity-duration 4s --control-duration 2s --transactions 100 --load-fraction 0.8 --remaining-capacity
```

| | Before | After |
|---|---|---|
| That pause: capacity per second | 11,300, 13,300, 13,500 | 12,400, 13,100, 14,300 |
| Its slowest payment, ms | 669, 1,355, 1,486 | 753, 818, 1,004 |
| A kill instead: capacity per second | 10,100, 14,100, 13,600 | 15,400, 12,900, 14,700 |
| Its slowest payment, ms | 164, 431, 222 | **1,346**, 125, 261 |
| The pause at 80% of three nodes' capacity: share committed within 1 s | 0.43, 0.27, 0.30 | 1.00, 0.98, 1.00 |

The shared machine is worse. At capacities of 16,900 to 18,800/s, the pause's slowest payment took **1,746**, 684 and **2,173** ms there, and none failed. The last row had 0.99, 0.85, 0.98 and 0.99.

With 10,000 clients in four drivers (`drafts/pause-with-many-clients.sh`, shared machine, two-node capacities of 10,900 and 13,000/s), none failed, and the slowest took **3.5 and 2.2 s**.
That was not traced. An earlier version of the script paused a node that led few partitions, and showed at most 1 s.

## What stands in the way

- **Keys near `--hot-payee-rate 100`.** A saturated one-core node holds a lock for 13 to 25 ms: six turns and a sync that waits for the processor. Such a key serves 40 to 75
  payments/s for as long as the backlog lasts. The payments above 1 s are nearly all theirs.
- **A load above the remaining capacity.** The backlog then reaches 0.8 s. When leaders move back, queued requests wait a second time, and pass the 750 ms from which each client renews its lease on three
  nodes twice a second. That is as many messages as the payments have. A driver with 3,000 clients on four CPUs then saturates, and locks are held for 100 to 300 ms.
- **The Fleet layout's slowest payments** are not this collapse. Its closed loop of 2,048 has a latency of 70 to 130 ms, nearly all of it with locks, since 80% of the payments span partitions.
  A key's turn was 50 to 100 ms, so the payees just below `--hot-payee-rate 20` are overloaded for the whole run. On eight CPUs the slowest payment took 6.2 s, after six refusals for a busy key.
  With half the nodes and workers it took 0.7 s. Neither run failed a payment, so the run with 1,165 failures is still unexplained.
- **A backlog of over a second of work** is still served behind fresh calls, so its slowest payment waits for the whole drain.
- **About one simulated seed in 20** stays congested for 5 to 8 s (`TestKnownIssueManyClientsStayCongestedAfterPause`). All its payments span two partitions, so none is single.
- **300 simulated clients at ten times the capacity,** which stand for 30,000. One refusal and one request for permits per client take over half of a loop's first 2 s.
