# One slow probe extended a cut's hold to seconds

- **Found by:** a model tester, as a regression of the fix for [distant nodes](concurrent-scans-starve-on-distant-nodes.md).
- **Symptom:** A node paused for 150 ms during a probe, and then stalled. Puts on a healthy partition took 2.1 to 2.6 s in 7 of 28 trials.
- **Cause:** the hold's timeout included 16 times one sample, which took the pause for a round trip.
- **Fix:** it uses the lowest of the partition's last three samples. A leader that has fewer repeats a slow probe.
- **What failed:** three probes for every slow attempt made `TestConcurrentSnapshotsOpenOnDistantNodes` miss its deadline.
- **Test:** `TestOneSlowProbeDoesNotExtendHold` fails without the fix.
