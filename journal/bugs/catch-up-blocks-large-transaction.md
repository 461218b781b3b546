# A follower's catch-up blocked every large transaction

**Found by** a model tester, on real processes.

**Symptom.** While a follower fetched 60 MB at 2 MB/s, a transaction of 600 KB took 27 s, although the other two voters were healthy.

**Cause.** A leader proposed no bulk entry while a healthy follower was far behind or received a snapshot. That stopped spills, promotions, undo trims, retention ticks and the expiry of read snapshots, during every move too.

**Fix.** A leaky bucket per loop and lagging node replaces the wait. It admits a burst of 2 MiB, and then 1 MiB/s plus half of the bytes that the catch-up or snapshot delivers. Removing the limit was rejected, since continuous bulk writes would keep a slower third replica behind without end.

**Cost.** A catch-up takes longer beside large transactions. Over a link of less than 2 MiB/s per loop with such writes, it ends only after they do. A transaction beyond the burst is still slower than without the catch-up.

**Tests.** `TestLargeTransactionDoesNotWaitForCatchUp` and `TestLargeTransactionIsPacedDuringSnapshot` in the simulator.
