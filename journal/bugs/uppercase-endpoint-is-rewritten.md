# The coordinator rewrote an endpoint without credentials

**Found by** a model tester, as a regression of [the removal of credentials](endpoint-credentials-are-stored.md).

**Symptom.** With `?endpoint=HTTP://HOST`, the archive's record no longer matched the destination of the command that had started it.

**Cause.** The coordinator formatted every endpoint anew, with the scheme in lower case. Commands compare destinations as text.

**Fix.** It rewrites only an endpoint that the command would refuse, and keeps the spelling of its scheme. That costs nothing.

**Test.** `TestOmittingCredentialsKeepsSpellingOfEndpoint`, which fails without the fix.
