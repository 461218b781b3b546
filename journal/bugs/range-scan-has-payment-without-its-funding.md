# With clock skew, a scan of a range held a payment without its funding

**Found by** a model tester, on real processes. It remained after the fix of [snapshots under clock skew](backup-has-credit-without-earlier-debit.md).

**How it showed.** A payment had prepared inside a scan's range before the hold, and waited for a lock outside it. After the cut, a client debited an account in the range, and then credited the payer. The scan included the payment but not that debit, in 39 of 40 runs.

**Cause.** The cut only read the clocks of the outside participants. One that prepared later could still give the payment a timestamp below the cut.

**Fix.** Before the release, each participant that lacked its record logs the cut's timestamp. One such round is not enough: between the read and that entry, one writer could be acknowledged above the cut, and another then prepare below it. The round therefore also reads the records and outcomes again, and is repeated with a higher timestamp until none has appeared.

**Cost.** While a payment is prepared on only some of its partitions, the hold lasts at least one more replication round. A snapshot of all keys needs none.

**Test.** `TestCutExcludesPaymentThatPreparesOutsideItsRangeAfterTheCut` failed before the fix.
