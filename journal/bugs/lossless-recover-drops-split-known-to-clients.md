# A recovery without a loss dropped a committed split

**Found by** a model tester, on real processes.

**Symptom.** A leader committed a split, told a client, and was lost before its follower learnt of the commit. `partition recover --confirm` reported `all kept`, but the child did not exist, and that client never reached its rows again.

**Cause.** `applyWholeLog` skipped the splits among the unapplied entries.

**Fix.** The node resumes both halves of each such split, with the child's logged ID, in one batch. The child inherits the watermark and the pins, as in any split. Evicting the child from the clients' caches was rejected: it helps no released client, and no token that names the child.

**Cost.** None outside a resumption.

**Test.** `TestLosslessRecoveryKeepsUnappliedSplit` in the simulator.
