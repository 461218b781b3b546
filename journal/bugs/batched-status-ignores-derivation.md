# A batched status query ignored its derivation

**Symptom.** `GetStatus` with the ID of `Begin` and the `Derivation` of a committed transaction answered `STATUS_ABORTED`, which invites a second payment.

**Cause.** Only calls with a token apply a derivation. The others ignored it, so the answer was for the unused ID of `Begin`.

**Fix.** They refuse it with `INVALID_ARGUMENT`, as the gateway does with every unused field.

**Test.** `TestDerivationOfCallWithoutTokenIsRefused` in `internal/gateway`.
