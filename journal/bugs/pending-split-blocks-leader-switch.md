# A waiting split held up a switch

**Found by** a model tester, on real processes.

**Symptom.** `partition transfer-leader` failed after 3 s and blamed a healthy target.

**Cause.** The switch waited for a split that was itself waiting for a large transaction.

**Fix.** A switch refuses a split that is not proposed yet. Leaving the call to the next leader was rejected, since a resent copy of it could be refused first.

**Cost.** Such a split has to be repeated.

**Tests.** `TestWaitingSplitDoesNotDelaySwitch` in the simulator.
