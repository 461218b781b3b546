# A call with an invalid derivation was refused, but aborted nothing

- **Found by:** a model tester.
- **Symptom:** a batched `Execute` with a `Derivation` and the token of a statement got `INVALID_ARGUMENT`, and a `Commit` then applied the rest of the payment. Such a `Commit` of a committed transaction got that code too, which promises an abort.
- **Cause:** the gateway returned the error of `Token.Derive` without `RefuseDetached`.
- **Fix:** it aborts the transaction that the call names: that of a statement's token, or the derived one if only the age is invalid. A token of `Begin` with an invalid offset names none, and the transaction of that `Begin` itself may be in use.
- **Cost:** none for a valid call.
- **Test:** `TestRefusedDerivationAbortsItsTransaction` fails without the fix.
