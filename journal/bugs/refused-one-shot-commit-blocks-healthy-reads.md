# A refused gateway `Commit` blocked reads of healthy partitions

- **Found by:** a model tester, on six real nodes, three of them with exhausted disks. No release had this bug.
- **Symptom:** With 8 refused payments per second, a read, update or scan of their healthy payee took a median of 1.0 to 2.1 s.
- **Cause:** the [record budget](refused-gateway-payments-exhaust-disk.md) was used up. The home shed the gateway's status query, so the payee's partition stayed prepared until it settled the transaction itself.
- **Fix:** the budget is withdrawn, which reopens its bug. In the tester's script, the median was then 1 ms and the maximum 7 ms.
- **Test:** `TestCommitRefusedByExhaustedHomeLeavesNothingPrepared` fails with the budget.
