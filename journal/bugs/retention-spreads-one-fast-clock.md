# One fast clock dated all commits ahead through the expiry of outcomes

Found by a model tester, on real processes.

**Symptom.** One machine was an hour ahead for a whole retention, and its gateway made one commit on a partition that it led. All partitions' clocks then jumped ahead for good, and a closing snapshot omitted a payment.

**Cause.** A `RetentionTick` had the unclamped time, so the expiry timestamp moved into the future. Every partition advances its clock to the highest expiry timestamp, which bypassed the clamp.

**Fix.** The tick has the lower of the clamped and the unclamped time. A lower time only keeps outcomes longer.

**Test.** `TestRetentionDoesNotSpreadOneFastClock` in `sim/feed`.
