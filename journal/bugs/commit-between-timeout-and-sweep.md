# A gateway transaction committed just after its timeout

- **Found by:** a model tester, on real processes.
- **Symptom:** 200 ms after their timeout, 52 of 100 transactions still committed, serializably. None did after 1.2 s.
- **Cause:** a request aborted only a transaction that had been expired for a whole sweep interval. The Go client checks its own timeout, but a gateway keeps no state.
- **Fix:** a request that arrives after the timeout aborts the transaction. Idle expiry keeps the margin, since it depends on the delivery of renewals.
- **Cost:** none.
- **Test:** `TestTimeoutHoldsBetweenSweeps`.
