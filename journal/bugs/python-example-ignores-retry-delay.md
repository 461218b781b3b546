# The Python example ignored the requested retry delay

- **Found by:** a model tester that read the manual against the code.
- **Symptom:** `payment.py` repeated a refused call after 50 ms, and reran a payment with a busy key at once, although the manual tells callers to wait. Programs copied from it would add to an overload, and use up a full disk's reserve sooner.
- **Cause:** it never read the trailer `handoffdb-retry-after-ms`.
- **Fix:** both retries wait for that delay, within the payment's deadline.
- **Test:** `TestPythonPaymentWaitsForRequestedRetryDelay` fails without the fix, with retries after 54 and 6 ms instead of 500.
