# `scan | head` left its snapshot open

Found by a model tester, on real processes.

**Symptom.** After 1,040 such commands, `scan` and `backup create` failed at the limit of open snapshots. `txn` likewise kept its locks for 10 s.

**Cause.** SIGPIPE ended the process before its deferred calls.

**Fix.** Commands that connect to a cluster ignore the signal. After the failed write they clean up, and exit silently with status 141.

**Cost.** None.

**Test.** `TestCommandCleansUpAfterItsOutputIsClosed` in `e2e`.
