# A client whose own link or processor is the bottleneck

## Problem

Permits bound what a client sends to a congested node. Nothing bounded what it started when the queue was in its own link or run queue. On 600 nodes,
two drivers with 40% steal time had a median of 3 s, and the payments of 88 healthy ones waited for their locks for up to 17 s. Each slow driver sent a node
only five transactions per second, so no node could tell. In the simulator, such a client left 817 of 4,015 outcomes unknown.

The design is in the comment of `internal/txnclient/congestion`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The signal | A probe that no loop handles, sent only once most responses are slow | The round trips of payments, which include lock waits and a node's own queue. A field with the node's time, which older nodes lack and which omits a paused node's socket |
| What is limited | Exchanges in progress | Open transactions, of which 60,000 may be idle. A gate without a count, which would release its whole queue at once |
| Its place | Before the permits | After them, where it would waste grants that other clients could use |
| Its scope | One client | The process. That would also throttle a benchmark's 3,000 clients together, and hide the cluster's behaviour |

## What went wrong

1. **A longer path looked like a queue.** The first version cut to 16 exchanges before it accepted a new base round trip. After a step to 200 ms, the slowest payment took 6.4 s
   instead of 0.55, since the released backlog then waited for permits as stale calls. Halving first gave 5.3 s. Now the count may first double, and an unchanged round trip proves a longer path: 0.55 s.
2. **A probe overtook the calls that its limit had admitted,** so the limit doubled twice before the first effect showed, and the queue reached 690 ms. A pause of 10 ms gives 116 ms.
3. **Refusing beyond 512 recent calls failed 4,577 payments** in 7 s of a slow link, although they had 30 s. That rule now needs a queue of 16,384.
4. **Doubling only after two prompt probes** was meant for a starved processor, where a probe can be lucky. The healthy client's p99 was 513 ms against 583, in one run each, and the slow one failed 1,062 payments. It was dropped.

## Results

Three nodes on a shared machine with eight CPUs, one run each. The slow link is an HTB class of 8 Mbit/s for 7 s, at 3,000 payments/s. The starved client and a healthy one each offer 4,000/s to the same
20,000 accounts, and the first has a fifth of a core for 8 s.

| Case | Figure | Before | After |
|---|---|---|---|
| Slow link | Goodput per s; p50; conflict aborts | 1,532; 946 ms; 3,615 | 1,959; 103 ms; 690 (before change 3) |
| Quota of 20 ms per 100 ms | The healthy client's p99; slowest | 2,685; 4,362 ms | 166; 979 ms |
| | The starved client's goodput; slowest | 1,630; 8.8 s | 3,523; 2.9 s |
| Quota of 2 ms per 10 ms | The healthy client's p99; slowest | 1,742; 3,609 ms | 583; 1,858 ms |
| | The starved client's goodput; slowest | 2,008; 7.8 s | 2,703; 7.4 s |

In the simulator, a link at three times its capacity keeps 97% of that as goodput, against none. The tests are in `client_congestion_test.go` of `harness/sim/admission`.

## Remaining

- The limit follows the first slow responses by about half a second, so a sudden starvation still reaches other clients once.
- A link that drops packets without queueing them delays only some probes, and the first answer counts. That was not measured.

## A round trip that varies

A model tester found that a path of 100 to 300 ms, without any queue, held a client at 16 exchanges and 40 payments/s, and failed payments. Each change of over 10% passed for a queue.
A delay that remains at the lowest limit, or with half the exchanges, is now the path's variation, and is tolerated while it recurs. `TestRoundTripThatVariesWithoutQueueDoesNotKeepLimitLow` covers that; one of its 50 seeds has a second, brief dip.
The simulator cannot show it, since its small permit window allows such a client only 190 payments/s. A wrong judgement tolerates a queue of up to 400 ms.

## Another sender's queue

A model tester found that another process's upload behind a 600 ms buffer, or a delay of 0 to 700 ms, cut a client of 400 payments/s to 16 exchanges, and refused 500 to 2,700 payments.
Only a delay of up to 300 ms could prove unrelated to the count, and only against the last slow probe. Now one of up to 1 s can, also against the probe with the highest count, and may then grow by up to 300 ms
without a new reduction. `TestLongDelayWithoutOwnQueueDoesNotAccumulateWaitingCalls` covers that.

- Restoring the limit whenever a delay remains at 16 exchanges failed `TestSaturatedClientLinkLeavesNoOutcomeUnknown`: a slow link has such a delay of its own.
- Requiring half the count and an undiminished round trip left refusals in 3 of 13 runs. The delay passed for a longer path, whose base round trip was withdrawn when it grew.
- A wrong judgement now tolerates a queue of up to 1.4 s. The starved processor, whose probes are noisy, was not measured again.
- The upload's refusals are fewer, but remain: the window refused 159 payments in one of three runs, and none in the others, of which one had 4 refusals for another reason. The varying delay had none in one run.
  In earlier traces, a single probe of twice the usual round trip, probably retransmitted, cut the limit, and several probes passed before it was restored.

The controller of the last two sections [has been replaced](bugs/upload-of-another-process-refuses-payments.md).
