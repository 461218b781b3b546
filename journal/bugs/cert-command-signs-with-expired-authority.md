# A certificate was replaced by one of an expired authority

**Found by** a model tester.

**Symptom.** `cert node --overwrite` exited with 0 although its authority had expired. The node then refused to start.

**Cause.** `CreateCertificate` did not check the authority's validity.

**Fix.** It refuses an expired authority before it writes a file.

**Test.** `TestExpiredAuthorityReplacesNoCertificate` in `internal/security` failed before the fix.
