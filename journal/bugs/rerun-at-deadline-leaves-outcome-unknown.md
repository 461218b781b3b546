# A rerun just before the deadline turned a refusal into an unknown outcome

Found by two simulator tests, after a change of the delays between reruns.

**Symptom.** Deletes that a leader refused for 2 s ended with an unknown outcome instead of a retryable error.

**Cause.** `Run` began a rerun whenever its delay ended before the deadline, also with less than a round trip left.

**Fix.** After a refusal, no rerun begins with less than twice the time of the refused attempt left. That margin is bounded like the one after a lock wait.

**Test.** `TestDeletesWaitForOneBackloggedFollowerUntilTimeout` and `TestDeletesWaitForBackloggedMajorityOfFullFollowers` fail without it.
