# The detection of a lossy link depended on the phase of the ticks

Found by a model developer. An unrelated change made a default seed of `TestNodeWithSlowCommitsHandsOffItsLeaders` fail, as [several in a hundred](leaders-use-some-loops-only.md) did before.

**Symptom.** A node with a lossy link kept its leaders for up to 5.3 s, and writes took 200 ms meanwhile.

**Cause.** A tick samples the age of the oldest uncommitted entry. A retransmission of 200 ms spans two ticks, but the first counted as fast if it came within 50 ms of the start.

**Fix.** A slow sample that is older than the tick interval also counts the previous one as slow. Delays under 100 ms score as before. Sampling each tick's slowest commit was rejected, since it would also count every delay of 50 ms on a noisy machine.

| 200 seeds | Before | After |
|---|---|---|
| Median time until the leaders have left | 2.3 s | 1.8 s |
| 95th percentile | 4.5 s | 3.5 s |
| Seeds that miss the test's 4 s | 10 | 2 |
| Seeds in which a leader moves while all links are lossy | 0 | 0 |

**Cost.** One continuous delay degrades a node up to a tick earlier. The losses are random, so the two remaining seeds still take 4.6 and 4.9 s.

**Test.** `TestVerdictOnDelaysDoesNotDependOnPhaseOfTicks` fails without the fix.
