# A distant client kept refusing calls after an overload had ended

- **Found by:** a model tester, on real processes. Earlier releases have it too.
- **Symptom:** With a round trip of 80 ms and a timeout of 500 ms, 3,000 puts per second all committed. After 2 s at 20,000 per second, 35% of the same load were still refused 10 to 15 s later.
- **Cause:** The client has two stable states. While its queue for a loop is empty, calls assume permits without a round trip. Once a call waits, `takeFreePermit` gives none, although the loop reports free permits. Grants are at most eight windows per round trip, and the window shrinks with the completions. If that is below the arrival rate, the queue never empties.
- **Fix:** Each response that reports free permits lets one waiting call assume a permit. That keeps the current rate, and the grants add to it until the queue is empty. It applies only if the shortest round trip of an `AcquirePermits` is 10 ms or more, and the latest was at most a quarter longer (`transitDetector`).
- **Tests:** `TestDistantClientRecoversFromOverload` fails without the fix. `TestCompletionAdmitsOneWaiterOfDistantUncongestedLoop` covers the conditions.
- **Still open:** The rate grows by the grants of each round trip, so recovery takes time. In the simulator, with a round trip of 200 ms, refusals of payments on two partitions ended within 3 s at 3,000 per second, and within 6 s at 8,000. `TestKnownIssueDistantClientRecoversSlowlyFromOverload` is expected to fail. A round trip that keeps varying counts as congestion: see [the round-trip increase](refusals-outlast-overload-after-round-trip-increase.md).
- **Cost:** With 30 distant clients, a median of 23 instead of 2 payments per run aborted at their deadline (12 runs each). 100 near clients had more unknown outcomes in 5 of 6 pairs of runs, such as 1,914 against 468. The cause of that was not established.

## Measurements

Three nodes, the clients and a delaying proxy shared six CPUs of a busy machine. Distant clients had a round trip of 80 ms and a timeout of 500 ms.

| Case | Before | After |
|---|---|---|
| Refused of 3,000 one-shot payments per second, after the first 1 to 2 s that followed a surge | 53–75% in three runs | 0 in one run |
| The same for interactive payments; for 4,000 puts on one partition | 62%; 76% | 0; 0 |
| Refused of 400 puts every 300 ms after a surge, with a round trip of 200 ms and a timeout of 1 s | 16% | 0 |
| Unknown outcomes of 210,000 payments in 3 s from 30 distant clients | 12–1,507 in 15 runs, median 274 | 24–1,009 in six runs, median 262 |
| Unknown outcomes of 100 near clients at three times the capacity | 10, 0, 0, 0 | 0, 7 |
| Unknown outcomes of one near client at four times the capacity, with drains | 0, 0 | 0 |

## What failed

| Attempt | Result |
|---|---|
| Admit a waiter whenever an `AcquirePermits` has been pending for 10 ms | That also holds for a client that is short of CPU. The 30 clients had 89 to 5,238 unknown outcomes in ten runs, with a median of 868 |
| Let a call with such a permit precede others in the queue of its second loop | Recovery was not clearly faster |
