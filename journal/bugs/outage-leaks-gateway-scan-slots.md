# An outage leaked the gateway's scan slots

Found by a model tester, on real processes.

**Symptom.** After scans had waited for an unavailable partition, the gateway had fewer slots for good, and finally none.

**Cause.** The relay and the renewal of a snapshot run on their own goroutines, with the caller's context. That holds the scan's `Suspender`, so several goroutines each reserved a slot, and one flag released at most one.

**Fix.** Both tasks get a context without the suspender. They are the only ones that inherit a caller's context.

**Test.** `TestOnlyCallerOfSnapshotUsesItsSuspender` in `sim/snapshot`.
