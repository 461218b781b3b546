# A backup aborted commits

**Found by** a model tester, on real processes. [Cuts](backup-has-credit-without-earlier-debit.md) had caused it.

**How it showed.** Five backups of 2,000 partitions aborted 75 of 15,261 commits with a lock conflict.

**Cause.** A held commit counted as open, so an older waiter wounded it after 25 ms.

**Fix.** A commit that waits only for a hold is not wounded. A hold waits for no lock and has a timeout, and the wound is repeated, so no deadlock results.

**What remains, by reading.** A payment that is prepared on one partition and held on another can still be settled from the first, as one with any slow prepare can.

**Test.** `TestHeldCommitIsNotWounded` failed before the fix.
