# An empty follower froze all leaders

**Found by** a model tester, on real processes.

**Symptom.** A node returned with an empty disk, and payments on the healthy majority took up to 9.9 s.

**Cause.** Each leader that the node had acknowledged sealed its whole handoff for a new term, all in the same turn.

**Fix.** Those handoffs use the copy queue, paced by the commit index, and the leader builds its next manager meanwhile. The follower's probes stay unanswered until then, as if they were lost. A leader whose quorum needs that follower still seals at once. Keeping the manager across terms was rejected: another voter may win, so the log needs the handoff anyway.

**Cost.** The follower's recovery waits for the copies: 6 s for 600 MB.

**Tests.** `TestTermForEmptyFollowerCopiesOpenTransactionsInSteps` in the simulator.
