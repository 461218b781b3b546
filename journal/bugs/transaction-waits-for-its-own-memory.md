# A transaction waited for its own memory

**Found by** the simulator, whose seeds with a small buffer had then been limited to four partitions. It was not shown on real processes.

**Symptom.** A transaction whose locks filled a loop's memory was retried until its deadline, and so was each rerun.

**Cause.** A full loop refused the first request to each partition, even of a transaction that it had admitted on another.

**Fix.** A transaction with a context on the loop is admitted, within the margin of 25%. Beyond that it aborts with the limit's name if its contexts on the loop together exceed 16 KiB, and `Run` returns `ErrNoCapacity` after 10 seconds. The seeds' limit is removed.

**Cost.** On a full loop, each such decision looks at all partitions that have transactions.

**Test.** `TestTransactionThatFillsLoopMemoryEnds` in the simulator.
