# Each status query for an absent partition queried all partitions twice

A known issue without a cause, found by a model tester.

**Symptom.** 30,000 concurrent queries delayed the payments of their process by up to 4.8 s.

**Cause.** To prove the absence, each query confirmed the ranges of all partitions, and then asked all for an unsafe recovery.

**Fix.** A router runs one survey of each kind at a time. Its result serves every query that was waiting when it began, so the proof is as strong as before. Each query still makes its own few lookups of the route.

**Test.** `TestStatusQueriesOfAbsentPartitionsShareTheirSurveys` in `sim/commit` counts the requests. The delay on real processes was not measured again.
