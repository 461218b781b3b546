# Live transactions delayed the expiry of others

**Found by** a model tester, as a regression of the [bounded sweep](slow-turn-counts-as-stall.md). No release had it.

**Symptom.** Beside many open transactions, an expired one that nobody waited for kept its memory and locks for a second per 512 on its partition.

**Cause.** A sweep visits 256 due transactions in turn. Each new or inherited one is due at once, and each renewed one every 2 s, so the live ones used up those visits.

**Fix.** The dense array also holds each transaction's timers and lease key. Half of the visits go only to transactions that those do not prove live. The context still
decides the expiry. The other half go to any due transaction as before, since the samples of slow clients need their contexts.

**Rejected.** Visiting a renewed transaction only every 10 s would move the threshold from 1,000 to 5,000 transactions.

**Cost.** 32 bytes per transaction, and 128 instead of 256 samples per sweep. The pass over the array, which was already linear, now looks up the lease of an idle transaction every 2 s.
If all of 600,000 are due at once, that sweep takes 20 ms (`BenchmarkSweepOfRenewedTransactions`), against over 500 ms for reading their contexts. The starved drain was not repeated on real processes.

**Test.** `TestLiveTransactionsDelayNoExpiry` fails without the reserved visits.
