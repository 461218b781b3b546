# A resent Go commit ended with an unknown outcome instead of `ErrDiskFull`

- **Found by:** a model tester, on six real nodes, three of them with exhausted disks. No release had this bug.
- **Symptom:** 8 of 12 runs of `handoffdb put` waited for their timeout, and reported an unknown outcome.
- **Cause:** the [record budget](refused-gateway-payments-exhaust-disk.md) was used up. Another copy of a resent commit may have committed, so the client asks the home after a refusal. The home shed that query.
- **Fix:** the budget is withdrawn, which reopens its bug. In the tester's script, 6 of 6 puts and about 67,000 payments then returned the refusal, the payments within 20 ms.
- **Test:** `TestResentCommitsOnExhaustedDisksReturnDiskFull` fails with the budget.
