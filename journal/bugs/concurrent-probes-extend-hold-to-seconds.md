# Concurrent probes extended a cut's hold to seconds

- **Found by:** a model tester, as a gap in the fix for [one slow probe](slow-probe-extends-hold-to-seconds.md).
- **Symptom:** While 16 or 64 workers opened snapshots, a node paused for 150 ms, and then stalled. Puts on a healthy partition took 1.9 to 2.55 s in 17 of 96 trials.
- **Cause:** Three concurrent probes measured the same pause, and replaced all of the partition's samples.
- **Fix:** A sample is kept only if its probe started after the previous sample's had ended.
- **Test:** `TestConcurrentSlowProbesDoNotExtendHold` fails without the fix, with a put of 2.3 s.
