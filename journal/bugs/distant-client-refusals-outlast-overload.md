# A distant client keeps refusing calls after an overload has ended

- **Found by:** a model tester, on real processes. Earlier releases have it too.
- **Symptom:** With a round trip of 80 ms and a timeout of 500 ms, 3,000 puts per second all committed. After 2 s at 20,000 per second, 35% of the same load were still refused 10 to 15 s later.
- **Cause:** The client has two stable states. While its queue for a loop is empty, calls assume permits without a round trip. Once a call waits, `takeFreePermit` gives none, although the loop reports free permits. Grants are at most eight windows per round trip, and the window shrinks with the completions. If that is below the arrival rate, the queue never empties.
- **Fix:** None yet.
- **Test:** `TestKnownIssueDistantClientRefusesPaymentsAfterOverload` is expected to fail.
