# Planned switches extend the locks of a crashed client's commit

- **Found by:** a model tester, as a cost of the fix for [executing commits](executing-commits-settled-as-abandoned.md).
- **Symptom:** A payment was prepared on one partition when its client was killed. With 0, 1 and 12 switches of the other partition, its locks lasted 2.0, 3.5 and 10.0 s, instead of 2.0 s each.
- **Cause:** Each new leader waits 2 s for a resend of the commit, up to the idle timeout.
- **Fix:** Not attempted. The earlier fix stays, because large commits never completed without it.
- **Test:** `TestKnownIssueSwitchesDelayAbortOfOrphanedCommit` is expected to fail.
