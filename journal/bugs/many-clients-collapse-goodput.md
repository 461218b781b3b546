# Thousands of clients collapse the goodput

**Open.** Found by a model tester, with `bench overload --clients 3000 --factor 10 --timeout 1s`.

## Causes

Traces of the loops and the driver on six CPUs show two.

| Setup | Goodput ratio | Trace |
|---|--:|---|
| The reproduction, whose driver and nodes share the CPUs | 0.008 | The driver offers a quarter of its rate, with 30,000 runnable goroutines. All 3,000 clients wait in that one run queue, for up to a second |
| Nodes on two CPUs, the driver on four | 0.008 | The driver offers half of its rate |
| Nodes on one CPU, the driver on five | 0.12 | The driver keeps up. A loop has 2,000 to 3,000 queued requests, and few of those that it handles have a granted permit |

The last is a fault of admission. The clients together assume over a second of work before any learns that the loop is full. Their calls time out in the
queue, so they get no response that would tell them. Each timeout then costs a broadcast rollback and a logged refusal, which precede
the queue, and the loop's new requests get only their sixteenth of its time.

## Changes

A client assumed 64 more permits whenever a request for permits was unanswered for 100 ms, unless it knew that the loop was full. After 25 ms of silence it
now asks for 0 permits, which a loop answers at once. An older node queues that request like any other. `TestNewClientAssumesNoFurtherPermitsOfFullLoop` and
`TestFullLoopAnswersRequestForNoPermitsAtOnce` cover both sides.

With loops 150 times slower, one simulated seed with new clients has a ratio of 1.50 with 20 clients, 1.09 with 50, 0.31 with 80 and 0.04 with 150.

## What failed

- **Assuming 2 permits of an unknown node instead of 64** (a3576af) gave 0.58–0.86 with 80 simulated clients, but 0.009 in the reproduction. It was
  withdrawn; see `cold-client-refused-on-idle-cluster.md`.
- **Counting grants in the window for ten times as long** gave 0.005.

These three were tried in single runs, and are not committed. The simulated clients had used the cluster before.

| Change | 80 and 150 simulated clients | Nodes on one CPU | Reproduction |
|---|---|--:|--:|
| None | 0.19, 0.48 | 0.12 | 0.008 |
| A loop handles a request that it will refuse as urgent, instead of behind its queue | 0.26, 0.48 | 0.24 | |
| The response that reports a node's loop count also sets the permits of its loop, and a client assumes none after 100 ms without a report | 0.61, 0.61 | | |
| All three | 0.61, 0.61 | 0.50 | 0.007 |

That pair of changes to the client lowered the simulated capacity by 9 to 18%, which inflates its ratios. It would also make calls wait on an idle cluster at round trips above 100 ms.
