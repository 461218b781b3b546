# The console misreported its counts and a lookup

**Found by** a model tester.

**Symptom.** The cards omitted a dead node's counts without saying so. `0 aborted` omitted conditions and rollbacks. A stale page showed the previous key's partition under a new key. A new node marked all earlier seconds as lacking a node.

**Cause.** Only the timeline compared a sample's nodes with the members, and only an answer replaced a lookup.

**Fix.** The cards state that nodes are missing, the count is named `aborted by the cluster`, and a new key clears the result. No time of a join is stored, so each sample holds the number of members that its node knew, and the console compares a second with that.

**Cost.** None.

**Test.** `TestConsoleStatesWhatItsCountsOmit`, `TestConsoleMissesNoNodeBeforeItsJoin` and `TestStaleConsoleShowsNoPartitionForNewKey` in `e2e`.
