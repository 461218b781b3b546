# Planned switches extend the locks of a crashed client's commit (open)

- **Found by:** a model tester, as a cost of the fix for [executing commits](executing-commits-settled-as-abandoned.md).
- **Symptom:** A payment was prepared on one partition when its client was killed. With 0, 1 and 12 switches of the other partition, its locks lasted 2.0, 3.5 and 10.0 s, instead of 2.0 s each.
- **Cause:** Each new leader waited 2 s for a resend of the commit, up to the idle timeout.
- **Attempt (30e8f2c, reverted):** The first leader that deferred an abandonment query left the context 2 s until its idle timeout. A handoff carries the idle duration, so all leaders shared the wait, and the locks lasted 2.0, 3.5 and 4.0 s.
- **Why it was reverted:** A live client's renewals queue behind its resent commit. A model tester sent commits of 1 MB over a saturated link of 20 to 30 Mbit/s, with a switch every 1 to 2 s. Thirteen runs had 114 aborts, 177 commits and 2 unknown outcomes, against 50, 183 and 15 without the change. Fifteen of the aborts were `ErrTimeout`, long before the timeout.
- **Test:** `TestKnownIssueSwitchesDelayAbortOfOrphanedCommit` is expected to fail.
