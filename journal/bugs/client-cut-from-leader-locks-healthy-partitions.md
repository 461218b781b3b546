# A client that was cut from one leader kept locking healthy partitions (partly open)

- **Found by:** a model tester, on real processes, in 2 of 2 runs, and in one with the release.
- **Symptom:** The link between one client and one node was cut. That client kept starting payments between a reachable key and that node's keys. Another client's payments on the reachable key fell from 170 to between 1 and 3 per 10 s, for the whole cut of 48 s.
- **Cause:** `handleProbeResult` ended the series of failures whenever a follower named a leader, even one whose connection had failed. The partition never counted as unavailable, so the client never held its statements back.
- **Fix:** Such a probe counts as a failure. The other client recovered about 16 s after the cut began, in 2 of 2 runs.
- **Cost:** Calls now resume gradually after such a cut, as after any outage. After a cut of 16 s at 300 payments per second, a second model tester saw the backlog end after 3.7 to 4.9 s instead of 1.2 to 1.7 s, and about 500 more of 8,100 payments miss their deadline of 5 s.
- **What remains:** A silent connection fails only after 10 s. Until then the client cannot tell a cut from a leader that is overloaded or waits for a lock. A shorter timeout was not attempted.
- **Tests:** `TestLeaderWithFailedConnectionIsUnavailableAlthoughFollowersNameIt` fails without the fix. `TestKnownIssueClientDetectsCutFromLeaderLate` shows the rest.
