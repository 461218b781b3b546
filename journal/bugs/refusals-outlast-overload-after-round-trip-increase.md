# Refusals outlasted an overload once a client's round trip had grown

- **Found by:** a model tester, on real processes (4 of 4 runs).
- **Symptom:** After a change from 60 to 80 ms, 46 to 72% of 4,000 payments per second were still refused 10 s after a surge.
- **Cause:** `transitDetector` compared each round trip with the shortest ever. Every later one counted as congestion, so [no completion admitted a waiter](distant-client-refusals-outlast-overload.md).
- **Fix:** The shortest round trip is that of the last two periods of a second with samples.
- **Test:** `TestClientRecoversFromOverloadAfterRoundTripIncrease` fails with 24 of 24 seeds without the fix, and with none with it.
- **Still open:** A round trip that keeps varying by over a quarter mostly counts as congestion. A client that is short of CPU has such samples too, and admitting its calls leaves more outcomes unknown. `TestKnownIssueRefusalsOutlastOverloadWithVaryingRoundTrip` is expected to fail.
- **Cost:** Steady congestion of the client or its link passes for distance after 1 to 2 s, until the round trip grows by another quarter. The measurements, which include no slow link, show no clear effect.

## Measurements

Three nodes, the clients and a delaying proxy shared four CPUs of a busy machine. The timeout was 500 ms, and an overload lasted 2 to 4 s.

| Case | Before | After |
|---|---|---|
| Refused per second from 1 s after a surge, after a change from 60 to 80 ms (three runs) | 41–75% | 0 |
| The same with a round trip that varies from 50 to 110 ms (two runs) | 17–52% | 0–54% |
| Unknown outcomes of 100 near clients at 40,000 payments per second (four runs) | 4,167–7,488 | 2,236–6,130 |
| The same for 30 clients at 80 ms (four runs) | 4,815–7,043 | 4,726–6,530 |
| The same for one near client at 60,000 per second (two runs) | 0 | 0 |

The simulator's other overload tests had the same results before and after with seeds 1 to 24. In both, `TestOverloadKeepsGoodputAndRecovers` misses a bound with three of those seeds.
