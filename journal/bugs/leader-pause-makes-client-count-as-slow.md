# After a leader's pause, a client whose transactions paused counted as slow

**Found by** a model tester, in the fix for [pausing clients](pausing-client-counted-as-slow.md).

**Symptom.** A client on loopback worked for 600 ms inside each transaction. After the leader had paused for 0.4 to 1 s, younger transactions aborted that client's for 11 s, and one `Run` failed after 13 attempts.

**Cause.** The first requests that waited for the paused leader seemed late, so the application's 600 ms counted as round trips. Later first requests arrived at once, but only a short delay after a response could lower the estimate.

**Fix.** Such a sample is marked as inferred. It counts only while it is at most four times the transit of the session's latest first request too. A rerun is a first request, so it ends the preemption itself. Samples from committed outcomes stay, since a link can be slow in only one direction.

**Cost.** While a node knows a slow session, each first request looks up its own session. The pause can still cost a rerun, if the late transactions' samples arrive between two first requests.

**Tests.** `TestPromptFirstRequestEndsPreemptionAfterLeaderPause`, `TestPromptFirstRequestKeepsMeasuredRoundTrip`.
