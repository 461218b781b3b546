# A waiting Get aborts unrelated payments

Open. No fix was attempted, for lack of time.

- **Found by:** a model tester.
- **Symptom:** While blocked payments stay prepared on a row, one `Get` of it per second delays other `Add`s to it by 2.5 s. Between 1 and 83 of 1,250 abort with a retryable error.
- **Cause, by reading:** once `maxHolderAge` in `reviewRead` has grown to about 5 s, the read stops yielding. Payments queue behind it, and their other partition settles them after `abandonedDelay`.
- **Fix to try:** let a queued commit pass after 1 s if its other participants have all prepared.
- **Test:** `e2e/knownissues/testdata/waiting-get-aborts-unrelated-payments`, expected to fail.
