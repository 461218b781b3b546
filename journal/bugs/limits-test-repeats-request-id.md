# The limits test sent six statements with one request ID

**Found by** a full test run: `TestRequestsAtLimitsNeverCrashOrStallNodes` got `ABORT_CAUSE_TIMEOUT` in
`abandonManyLocks`. It looked like an effect of load, but was deterministic.

**Cause.** Since 2ee52e5 a node drops a first statement that repeats a request ID of its connection. The test's last
statement, the only one with a timeout of 3 s, was dropped, so the first waited for the transaction's 60 s.

**Fix.** The test's request IDs count up, as those of package `client` do. Its limits and assertions are unchanged.
The action takes 2.9 s, and 3.0 to 3.4 s at b5b7aaa. Most of that is the intended wait.
