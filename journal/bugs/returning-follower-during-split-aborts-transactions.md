# A new term during a split aborted the parent's transactions

**Found by** a model tester, on real processes.

**Symptom.** The recovery probe of an empty follower arrived while a split was proposed and not yet applied. All 100 idle transactions aborted.

**Cause.** The split's entry consumed the only handoff, and the frozen leader started a term without another. A message from a newer term did the same, and so did a probe before the first entry of a term was applied.

**Fix.** While an entry that consumes a handoff is pending, the leader drops these messages, which are repeated. If the quorum needs their sender, or after a second, it logs the contexts again behind the split and starts the term. Dropping alone was rejected, since a split that needs that follower would never commit.

**Cost.** Such a follower waits for one more probe.

**Tests.** `TestNewTermDuringSplitKeepsOpenTransactions` in the simulator.
