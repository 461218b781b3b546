# Each rolling restart gave a snapshot its whole timeout again

Found by a model tester, on real processes.

**Symptom.** A snapshot with a timeout of 15 s was still readable after 45 s of rolling restarts, so its partition still retained overwritten rows.

**Cause.** A pin's deadline was only in memory. A restart, a split's child and a copied replica began with the whole timeout.

**Fix.** At format version 3, the leader logs a pin's remaining time after each eighth of its timeout, at intervals of a second to a minute. A deadline in wall time was rejected, because a clock jump would end a backup.

**Cost.** One such entry per partition and interval, while a snapshot is open. A restart still extends it by up to one interval.

**Test.** `TestOnlyRenewalsExtendPinAcrossRestarts` in `internal/txn`.
