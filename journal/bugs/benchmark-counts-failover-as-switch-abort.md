# The benchmark counted aborts of a failover against the switches

Found in the run on 600 nodes ([where-time-goes.md](../where-time-goes.md)).

**Symptom.** 15 of 1,153 lost contexts counted as switch aborts. Each had a failover on one partition, and `unknown` on the other.

**Cause.** A leader reported only its own term. If that began after the attempt, or with a failover too close to the attempt's start, the driver could not exclude a planned switch during the attempt.

**Fix.** A leader also reports when it learned of its predecessor. If that was before the attempt, no switch fell into it. Two takeovers after the attempt's start still give `unknown`, which counts against the switches. The run's records lack the new age, so only the next run can show how many of the 15 it explains.

**Tests.** `TestPreviousLeaderDatesTermOfAttempt` failed before the fix. `TestFailoverReportsAgeOfPreviousLeader` checks the age.
