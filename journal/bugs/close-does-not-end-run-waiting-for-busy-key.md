# `Client.Close` did not end a `Run` that waited for a busy key

Found by a model tester, on real processes.

**Symptom.** Calls of `Run` returned up to 48 s after `Close`.

**Cause.** The sleep until the rerun observed only its context. A call that was backing off, or resuming after an outage, was not woken either.

**Fix.** `Run` sleeps on a mailbox, and the router's `Close` wakes all waiting mailboxes. Joining two contexts was rejected, since that needs a goroutine outside the simulator's control.

**Cost.** `Close` visits each cached partition.

**Test.** `TestCloseEndsRunThatWaitsForBusyKey`, `TestCloseEndsCallThatBacksOff`.
