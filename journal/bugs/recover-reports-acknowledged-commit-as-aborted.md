# An acknowledged commit had the status `aborted` after a loss

**Found by** a model tester, on real processes.

**Symptom.** A cut-off leader logged the refusal of a payment, which then committed on the next leader. After `partition recover --accept-loss` from the old leader, the status was `aborted`, although the credit remained. A rerun paid twice.

**Cause.** The resumption applied that uncommitted refusal as a final outcome.

**Fix.** With a loss, each abort above the replica's commit index becomes a lost outcome, whose status is `expired`. Dropping the entry instead would leave a prepared transaction whose locks later entries have taken.

**Cost.** A real abort from the last moments before the loss may be reported as `expired`.

**Test.** `TestAcceptedLossDoesNotReportUncommittedAbort` in the simulator.
