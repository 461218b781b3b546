# The second process blocked a node's own restart, and outlived a clean stop

Found by a model tester, on real processes.

**Symptom.** Both processes were stopped, and only the parent continued. When it restarted itself, it hung without a message. After an ordinary stop, an immediate `umount` could fail.

**Cause.** The holder keeps the directory's lock until it notices that its pipe has closed. An exec does not always send it the signal that continues it, and nothing waited for its end.

**Fix.** Closing the server kills and reaps the holder, after the log has completed its writes. That precedes both an exit and an exec.

**Test.** `TestStoppedNodeLeavesNoSecondProcess` in `e2e`. Without the fix it waited for the directory until the timeout of the test run.
