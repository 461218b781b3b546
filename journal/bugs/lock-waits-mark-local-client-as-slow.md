# Lock waits on another partition made a local client count as slow

**Found by** a model tester, in the [preemption of slow clients](slow-client-wins-every-conflict.md).

**Symptom.** Four two-partition payments of a client on loopback waited 700 ms for locks of one partition. On the other, a younger transaction then aborted that client's oldest one.

**Cause.** The time from a prepare record to its outcome counted as a round trip. It includes the other participant's wait for a lock, a disk or a leader.

**Fix.** Like any other delay, it counts only if the transaction's first request was late too. For a client that reports no age, the time since its `Begin` stands for that.

**Cost.** A link that delays only responses is now detected only by [the client's own report](slow-client-with-few-transactions-per-node-holds-keys.md).

**Test.** `TestClientWhoseCommitsWaitForLocksOfOtherPartitionKeepsItsLocks`.
