# Repeated pauses extend a cut's hold to seconds

- **Found by:** a model tester, after the fix for [concurrent probes](concurrent-probes-extend-hold-to-seconds.md).
- **Symptom:** A node paused five times for 150 ms while snapshots were opened, and then stalled. Puts on a healthy partition took 1.7 to 2.8 s in 6 of 84 trials. Two pauses gave none in 28.
- **Cause:** Three slow probes in a row count as the node's distance, and the hold lasts 16 such round trips.
- **Fix:** Not attempted.
- **Test:** `TestKnownIssueRepeatedPausesExtendHold` is expected to fail.
