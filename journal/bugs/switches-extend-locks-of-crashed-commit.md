# Planned switches extend the locks of a crashed client's commit

- **Found by:** a model tester, as a cost of the fix for [executing commits](executing-commits-settled-as-abandoned.md).
- **Symptom:** A payment was prepared on one partition when its client was killed. With 0, 1 and 12 switches of the other partition, its locks lasted 2.0, 3.5 and 10.0 s, instead of 2.0 s each.
- **Cause:** Each new leader waited 2 s for a resend of the commit, up to the idle timeout.
- **Fix:** The first leader that defers an abandonment query for that reason leaves the context 2 s until its idle timeout. A handoff already carries the idle duration, so all leaders share the wait. A request or a renewal restarts it.
- **Cost:** A live client that reaches none of several successive leaders for 2 s gets a retryable abort.
- **Tests:** `TestLeadersShareOneTimeoutForResentCommit` fails without the fix, and `TestResendOrRenewalRestartsTimeoutForResentCommit` covers live clients. In the reproduction, the locks lasted 2.0, 3.5 and 4.0 s. Sixteen commits of 65,000 `Add`s all completed during 13 drains.
- **Still open:** The one wait of 2 s. A handoff does not say whether a commit was in transit, and a live client can be silent for longer than that, so without the wait a slow switch would abort its commit. `TestKnownIssueSwitchesDelayAbortOfOrphanedCommit` shows it.
