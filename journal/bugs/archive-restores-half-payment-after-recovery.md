# After an accepted loss, the archive restored half of a payment

**Found by** a model tester, on real processes.

**Symptom.** One partition had applied and archived a debit, and then lost its disks. The other still had the credit prepared. After the recovery, a restore had 10 debits and 9 credits.

**Cause.** Only the resumed partition ended its feeds. The other discarded its half, and its resolved timestamp then passed the payment.

**Fix.** A partition that discards a prepared transaction because of a loss first ends its feeds below it. That needs no format version: no digest or later entry depends on the change log, so a replica of version 4 only behaves as before.

**Cost.** A feed that covers only intact partitions is interrupted too, if one of them discards such a transaction.

**Test.** `TestFeedEndsBelowPreparedTransactionThatLossDiscards` in `internal/storage`.
