# One rollback after a series of splits stopped a node for 11 seconds

**Found by** a model tester. After 20 splits at ascending keys, one rollback on the first part grew the nodes to 3 GiB.

**Cause.** A leader passed every aborted `Finish` to its children of the last 10 s. A call goes to three voters, and
the followers pass it on, so the child at depth n got 3^n copies.

**Fix.** A leader forwards a rollback only for a context that it has imported, and only once for each. A split imports
every open context into both halves, so the rollback still reaches all descendants that can hold its locks.
A transaction that began after the splits costs nothing. Forwarding only a client's own `Finish` was rejected by
reasoning: it misses the grandchildren, and after hundreds of descending splits every abort still costs as many calls.

**Cost.** If the parent's context has ended before the rollback arrives, the child's locks wait for the client's `Release`.
With 20 and with 100 splits, the reproduction's slowest put took 0.04 s (one run each).

**Test.** `TestRollbackAfterChainedSplitsCostsMessagesPerChild` in the simulator, with 100 splits and about 500 messages.
