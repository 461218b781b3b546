# A restore exited during an outage

**Found by** a model tester.

**Symptom.** `backup restore` failed after 10 or 60 seconds, and left the cluster fenced.

**Cause.** Its requests to the metadata partition and its splits had timeouts.

**Fix.** A restore and an abandon resend each metadata request until it is answered, so they also learn the outcome of their own updates. A split is bounded by its refusals.

**Cost.** None.

**Test.** `TestRestoreWaitsForMetadataPartition` in `e2e`.
