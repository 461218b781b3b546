# A checkpoint of many handoffs failed over a follower

**Found by** a model tester, on real processes.

**Symptom.** After switches between two nodes, the third stalled, and the 1,000 idle transactions of its own partitions aborted.

**Cause.** It caught up on 100 handoffs in turn. The limit on unsaved chunks applied per partition, so one flush wrote hundreds of megabytes on the loop.

**Fix.** The limit applies to the store of a loop, and so to every caller of `Flush`. It is 8 MiB, so that concurrent copies of payments still never reach the engine.

**Cost.** A follower that is behind on many handoffs writes more of their chunks.

**Tests.** `TestUnsavedHandoffsAreBoundedPerStore` in `internal/storage`.
