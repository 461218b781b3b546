# Renewed permits

With 3,000 clients at ten times the capacity, goodput fell to a tenth, and one run had not recovered after ten minutes.
This continues `admission-by-active-transactions.md`.

All timed figures are from a shared machine with a load average of 40 to 240, on which the capacity of one build varied by a
third between runs. They are of `bench overload --duration 4s --accounts 50000 --hot-payee-rate 5 --flood-concurrency 0`. The
three nodes shared one CPU and the driver had three, so 1,000 clients stand for 3,000 on one-core nodes, and 3,000 for about 10,000.

## Where the time went

- **The driver was not getting its CPUs.** Its threads waited in the run queue for 40% of their time, although a busy loop on
  the same CPU got 99%: beside niced tasks, the kernel found no idle CPU and stacked them. `nice -n -15` changed nothing.
  With `chrt -r`, one build went from ratios of 0.01 to 0.41 to 1.03 with 1,000 clients, and the unchanged admission had 0.79 to
  1.31. Earlier collapses on shared machines probably had this part too. All later figures use `chrt -r`.
- **A node's cost is per message.** Reads and writes of sockets took over half of its time, and the transaction manager 6%. A
  probe, a request for permits or a renewal costs as much as a payment's statement.
- **Each timeout added messages.** In one collapse, a node received per 250 ms up to 1,100 probes, 1,000 watches and route queries, 600
  requests for stale permits and 490 renewals, against 50 new payments.
- **The ten minutes** were `Release`s, which each client repeated every 1.25 s. They have a backoff now. The first session leases did
  the same with 12,000 renewals per second and node.

## The rule

A response returns its request's permit, unless the window is far exceeded. The clients that hold a permit pace themselves, and
their number adapts: a withheld renewal lowers it, and a grant raises it. Every 16th renewal is withheld so that clients take turns.

| Option | Why not |
|---|---|
| Queue the first request in the node (`journal/drafts/admission-node-queue.patch` in 50f2f991) | Measured before: 0.12 to 0.40. A rollback can overtake a queued statement, and a request to two partitions cannot queue |
| Publish an admission probability | By calculation: a client at 10% of 0.7 calls per second learns of the recovery after 15 s |
| Give a transaction that holds one permit priority for its second | By calculation: one more request per payment once a client's partitions are on many loops |

| Step | Observation |
|---|---|
| Renewals, one task per loop, no request for stale permits behind a long queue | 1,000 clients, factor 10: the median latency fell from 410 to 200 ms, and recovery from 850 to 650 ms. The ratio did not rise (1.03 against 1.31 of a lower capacity) |
| Two waiters per response that reports room, none after 300 ms | Replaces the transit detector. A client with a varying round trip recovers, which was a known issue. One with two-partition payments still refuses 543 in the second second |
| Refuse at twice the window while many clients wait | Removed. In the simulator a refusal costs a third of a payment: the first window had 0.55 with it, and 0.86 without it and with fewer assumed permits |
| No bound but 16 times the minimum | 300 simulated clients: the queue stayed at 1.7 s, and goodput was 0. Hence a refusal after 500 ms in the queue: 0.85 in the second window. Once renewals began at 750 ms, 700 ms raised the first window of 100 clients from 0.84–0.88 to 0.88–0.92, on eight seeds |
| Borrowed permits | Two-partition payments from 300 simulated clients at factor 4: 0.21 became 0.94, together with the previous row's removal |
| Initial permits that expire after 25 ms | No gain, since the client asks for permits instead. Removed |
| Return every assumed permit of a refused call | 314 requests at once when the overload became lasting, and a ratio of 0.77. Only renewals are returned |
| Grants below half of the window, renewals up to four times it | Requests for permits fell from about 2,000 to 750 in 3 s. Throughput stayed within the noise |
| Lasting overload if stale calls get under an eighth | With the driver's limit of 11 calls per client, no fresh calls queued, so the node never reported it. Not measured by itself |
| Space the answers to expired requests | The loop had stalled for 680 ms when it answered 2,000 at once. 3,000 clients at factor 10: 0.28 and 0.36 became 0.67 to 0.88 |

## Result

Alternated with ca878100. The later build also has the other changes between them, which raised the capacity from about 4,300 to 5,700 per second.

| Clients, factor | Ratio before | After | Worst 2 s before | After | Recovery ms before | After |
|---|---|---|---|---|---|---|
| 3,000, 10 | 0.06, 0.08, 0.13 | 0.77, 0.67, 0.80 | 0.01, 0.02, 0.07 | 0.64, 0.57, 0.68 | Over 4,000; 1,950; over 4,000 | 650, 1,000, 650 |
| 1,000, 10 | 0.91 | 0.87 | 0.84 | 0.68 | 2,350 | 250 |
| 1,000, 4 | 1.13 | 1.12 | 0.82 | 1.06 | 700 | 250 |
| 1,000, 2 | 1.06 | 0.94 | 1.00 | 0.93 | 600 | 200 |

The rows with 1,000 clients lack the last step. One client had 1.18 and 0.93 at factors 2 and 10. No run left an outcome unknown.

The final build, with 700 ms, had 0.96, 1.05 and 1.02 with 1,000 clients at factor 10 (worst windows 0.85 to 0.90). With 3,000 it had 0.70, 0.60,
0.65, 0.55, 0.32 and 0.73, and recovered in 0.7 to 1.15 s. The build with 500 ms had 0.53, 0.44 and 0.59 beside the last three, so the machine explains the fall
from the table. Refusing earlier when the queue exceeds 1.4 s of work had 0.66, 0.40 and 0.72, and was not kept.

With a deadline of 1 s, 3,000 clients at factor 10 still collapse to 0.01, with 4,000 to 5,000 unknown outcomes. No call then stays long enough for the
driver's limit to refuse arrivals, and they take all its CPUs. The idle nodes keep granting permits, whose transactions time out in the driver.
Refusing such calls at once did not help. With 1,000 clients the same test had 1.13.

So the collapse and the late recovery are gone, and 90% in every window is not reached at factor 10. The first window loses most:
each client sends a request before it learns of the overload, and then one for permits. In the simulator that gives 0.88 to 0.92
with 100 clients. With 300, which stand for 30,000, it gives 0.14, and two-partition payments take about 4 s to recover.

**The aim of one rule was missed.** The transit detector, the spare grants and the probe pacer are gone. The detectors of a lasting overload, of a
stall's backlog and of a client's excess remain. They decide when waiting calls are refused, which renewals do not, and each has
a test of an earlier bug. The three packages had 1,801 lines, and have 2,080, of which about 190 are for batch work and status queries.

## Leader watches

The first version (0bf3b501) watched all other replicas for 6 s. That was worse than the probes with 1,000 clients of 5 payments/s: a
node received up to 1,850 watches per 250 ms, also during the later transfers. A client now watches one node, and only until its
partition has a new leader, which gave at most 410.

Failovers also took 1.05 to 1.3 s instead of 0.6 s. Calls that waited for a permit watched only the first one's partition.

The slowest payment in ms of `bench failover --clients 1000 --server-cores 1 --transactions 100`, with the driver and the nodes on four CPUs:

| Load | Build | Kill | Pause | Cut |
|---|---|---|---|---|
| 2,000/s | ca878100 | 287, 139 | 528, 517, 544, 617 | 782, 586 |
| | After | 215, 123 | 525, 541, 538, 540 | 537, 541 |
| 5,000/s | ca878100 | 235, 162, 219 | 700, 526, 531 | 770, 557, 744 |
| | After | 187, 176, 226 | 532, 538, 556 | 1,021, 728, 739 |

So pushes gain nothing measurable at this size. With a load average over 80 both builds had up to 1.5 to 3 s.

Resends are limited per client and node, not removed. A leader still drops a superseded request without an answer, and the simulator loses packets.

## Batch work and status queries

Scheduling batch requests as bulk work alone had not helped. A count of permits would not either, since one transaction can cost as much as
hundreds of payments, so they are paced by bytes. The figures are the p99 of payments in the simulator, against 9.4 ms in the control:

| | Payroll | Scan | Delete |
|---|--:|--:|--:|
| Normal priority | 22.6 | 9.5 | 23.6 |
| Batch | 25.0 | 15.9 | 28.5 |
| Batch, with a write buffer of 16 KiB instead of 256 (all three) | 10.5 to 10.9 | | |
| Batch, with a flush per 512 rows of large records (kept; all three) | 10.3 to 13.2 | | |

The wrong guess was that the rate decides. At 1 MB/s and at 500 KB/s the p99 was the same, because each flush of the write buffer
stalls the loop, and batch work makes flushes frequent enough to count. Payments have few rows, and keep the whole buffer.

On processes (`bench batch --server-cores 1 --duration 8s`, one CPU per node), the control's own p99 varied from 6 to 32 ms with the shared disk.

| Priority | Rows written per second | Median beside the payroll, ms (control 2) | p99 ratio: payroll | Scan | Delete | Status |
|---|--:|--:|---|---|---|---|
| Normal | 235,000, 291,000 | 27, 22 | 4.4, 13.4 | 1.1, 5.6 | 2.7, 12.2 | 8.3, 38.5 |
| Batch | 24,400 | 3.8, 3.3, 2.1 | 1.7, 2.1, 1.2 | 0.6, 3.4, 1.1 | 1.5, 4.0, 2.0 | 1.2, 2.5, 1.6 |

The targets of 1.5 and 2 are thus not shown. The second batch run had 6% steal time. The status phase is the same in both rows, but follows twice as
many rows in the first; why it then had a p99 of 220 ms was not traced.

With the short flushes, three runs had 1.19, 1.18 and 1.07 for the payroll and 1.8, 2.2 and 4.7 for the delete, but only the last had under 5% steal time.
In the delete phase a one-core node spent 14% of its time reading the replaced rows on its loop, and 11% in compactions. Neither is paced.

A status query first waited behind a callback that queued it. As urgent work that delayed a commit by 300 ms, and as bulk work it
let 9 queries through in 400 ms. The reader now queues it directly.
