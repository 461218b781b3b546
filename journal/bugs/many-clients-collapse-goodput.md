# Thousands of clients collapse the goodput

**Open**, and reduced only in the simulator. Found by a model tester, with `bench overload --clients 3000 --factor 10 --timeout 1s`.

**Cause in the simulator.** A client assumed 64 permits of each loop that it did not know, and 64 more whenever a request for permits was
unanswered for 100 ms, unless it knew that the loop was full. It learned that only from responses, which came after its calls had timed out.
Their rollbacks then occupied the loop.

**Change.** A client assumes 2 permits of an unknown node, and of its other loops what the first response reported. After 25 ms of silence it
asks for 0 permits, which a loop answers at once. An older node queues that request like any other. `TestNewClientAssumesFewPermitsOfFullLoop` and
`TestFullLoopAnswersRequestForNoPermitsAtOnce` cover both sides.

**Cost.** A client's first burst to a node waits for one more round trip.

**Result.** With loops 150 times slower, five seeds each had these ratios of goodput to capacity:

| Clients | Before | After |
|--:|---|---|
| 50 | 0.21–0.90 | 1.08–1.31 |
| 80 | 0.10–0.14 | 0.58–0.86 |
| 150 | 0.05 | 0.05, in a slightly earlier build |

The reproduction still had 0.009 on five CPUs. Its process is saturated there: it offered a quarter of its rate, and used its grants about half a
second late. A single client at factor 10 had 0.003 on the same CPUs.

**Failed.** Counting grants in the window for ten times as long gave 0.005.
