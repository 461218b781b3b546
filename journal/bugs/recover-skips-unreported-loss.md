# A recovery skipped partitions that had not reported their loss

**Found by** a test that failed on a busy machine.

**Symptom.** Directly after restarts, `partition recover --accept-loss` exited with 0 while partitions stayed unavailable.

**Cause.** A replica reports a loss only once all voters have answered its probes. The plan took the absence of that report for health.

**Fix.** A partition whose voters all run, but have no recovered majority yet, is undecided. The plan waits up to 20 seconds for those. The command then resumes the others, and fails.

**Rejected.** A refusal of the whole plan would let one such partition block the recovery of all others.

**Cost.** The command fails during a lasting link cut between restarted voters too.

**Test.** `TestRecoveryCoversPartitionThatReportsItsLossLate` in the simulator.
