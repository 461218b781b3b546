# A loss revived an aborted commit without reporting it

**Found by** a model tester, on real processes.

**Symptom.** A cut-off leader logged a commit, which the majority then reported as aborted. `partition recover --accept-loss` from that leader applied it, and listed no transaction.

**Cause.** The report selected unapplied entries by their participant lists, and a commit on one partition has none.

**Fix.** The report lists every such commit above the replica's commit index as `unconfirmed`. The commit is still applied. The surviving disk is the same whether the lost majority acknowledged the commit or aborted it, so no rule can be right in both cases, and dropping it would lose acknowledged commits that have survived.

**Cost.** The report also lists the last commits before the loss that were acknowledged.

**Test.** `TestAcceptedLossListsUncommittedCommit` in the simulator.
