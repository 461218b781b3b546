# Another process's upload made a Go client refuse payments

**Found by** a model tester. Two earlier repairs of the [congestion limit](../client-congestion.md) had reduced it.

**Symptom.** Beside two TCP uploads on a link of 20 Mbit/s with a buffer of 600 ms, a client of 400 payments/s with a timeout of 5 s failed 10 to 560 of 8,800.

**Cause.** There were two, and most refusals were those of the permits.

- The limit cut the exchanges to those of a 50 ms queue at once, a tenth of what the path needed, and cut them again whenever the delay grew by 300 ms or one probe was retransmitted.
- With a round trip above 300 ms, no response started a waiting call. Above 500 ms, each waiting call was stale before its grant arrived, and then got 16 permits per round trip from an idle node.

**Fix.** The controller now makes one experiment. It halves the exchanges that completed in a slow probe's round trip. If the delay falls by a quarter, it continues. If two probes show no fall, it removes the limit, and
tolerates at least 1 s while the delay recurs and no call waits. That replaces five rules, and the base round trip no longer rises. A response that reports room starts waiting calls whatever its round trip: two, or four after 150 ms, and after 250 ms also stale ones.

| Real processes, alternating on a shared machine | Failed of 8,800 | Slowest, s |
|---|---|---|
| Before | 563, 252, 201, 142 | 4.9 to 5.0 |
| After | 0, 0, 0 | 2.0, 3.1, 2.7 |
| No limit at all, one run | 0 | 2.7 |

Another tester had shown that a burst on the client's own link of 4 Mbit/s made the old controller remove its limit, so that most outcomes were unknown. That script now ends with none unknown.

**What failed.**
- Judging the experiment by its first probe, by either the delay or the throughput. After a reduction the link carries mostly commits and outcomes, which are larger, so an own queue passed for another's and the tolerance grew to seconds.
- Restoring the limit by doubling. The queue serves its newest calls first meanwhile, and the oldest were refused.
- Renewals of a full loop after over 300 ms. The goodput of 100 simulated clients fell from 0.98 to 0.87.
- Making calls stale later on a slow path, and accumulating unused renewals. Neither lowered the failures.

**Cost.** A wrong judgement tolerates an own queue of 1.1 s for up to 10 s. The experiment still delays calls by about three round trips. With the simulator's window of 16 permits, one seed in 14 fails a payment at 200 per second.

A client that is short of CPU now refuses more of its own calls, and delays others less. Two clients offered 3,000 payments/s each to the same 20,000 accounts, and one was stopped for 90 of every 100 ms for 8 s.
The machine was shared, with 2 to 47% of steal time. No outcome was unknown, and the healthy client failed none.

| Four alternating runs | b76e0171 | With this change and [the report of its round trip](slow-client-with-few-transactions-per-node-holds-keys.md) |
|---|---|---|
| The healthy client's p99, ms | 272, 730, 504, 356 | 33, 443, 36, 197 |
| Its slowest payment, s | 1.6, 2.5, 2.8, 1.6 | 0.6, 1.9, 0.6, 1.5 |
| The starved client's failures, of 30,000 | 787, 0, 1,198, 0 | **2,992, 4,241, 2,557, 2,032** |

In the one run whose errors were read, all were refusals, and the first came from the client's own queue.

**Test.** `TestUploadOfAnotherProcessRefusesNoPayment`.
