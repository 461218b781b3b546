# The console misreported its counts and a lookup

**Found by** a model tester.

**Symptom.** The cards omitted a dead node's counts without saying so. `0 aborted` omitted conditions and rollbacks. A stale page showed the previous key's partition under a new key. A new node marks all earlier seconds as lacking a node.

**Cause.** Only the timeline compared a sample's nodes with the members, and only an answer replaced a lookup.

**Fix.** The cards state that nodes are missing, the count is named `aborted by the cluster`, and a new key clears the result. The marks before a join remain: the console cannot tell a new node from a restarted one, since no time of a join is stored.

**Cost.** None.

**Test.** `TestConsoleStatesWhatItsCountsOmit` and `TestStaleConsoleShowsNoPartitionForNewKey` in `e2e`.
