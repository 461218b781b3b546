# A refused first `Execute` kept its locks on healthy partitions

- **Found by:** a model tester, on six real nodes, three of them with exhausted disks. No release had this bug.
- **Symptom:** In 5 of 5 runs, `Rollback` and `GetStatus` timed out, and a payment within the healthy partition waited for the whole timeout of the refused one, 20 s.
- **Cause:** the [record budget](refused-gateway-payments-exhaust-disk.md) was used up. The home refused the statement that the other partition had executed, and shed the status query whose abort would have released the locks.
- **Fix:** the budget is withdrawn, which reopens its bug. In the tester's script, all three calls then took 1 ms.
- **Test:** `TestRollbackOnExhaustedHomeReleasesOtherPartitions` fails with the budget.
