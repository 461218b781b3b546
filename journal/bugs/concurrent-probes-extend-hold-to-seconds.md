# Concurrent probes extended a cut's hold to seconds

- **Found by:** a model tester, as a gap in the fix for [one slow probe](slow-probe-extends-hold-to-seconds.md).
- **Symptom:** While 16 or 64 workers opened snapshots, a node paused for 150 ms, and then stalled. Puts on a healthy partition took 1.9 to 2.55 s in 17 of 96 trials.
- **Cause:** Three concurrent probes measured the same pause, and replaced all of the partition's samples.
- **Fix:** A sample is kept only if its probe started after the previous sample's had ended.
- **Cost:** Probes of near partitions can crowd out those of distant ones. Beside near snapshots, those that included a node at 120 ms opened in a median of 1.5 to 1.8 s instead of 1.0 to 1.5 s.
- **Test:** `TestConcurrentSlowProbesDoNotExtendHold` fails without the fix, with a put of 2.3 s. The reproduction had no slow put in 64 trials.
