# One full disk stopped all decommissions and replacements

**Found by** a model tester, on real processes.

**Symptom.** With one of five disks full, `node decommission` moved none of that node's 39 replicas in 60 s, and a dead node's replicas were not rebuilt either.

**Cause.** The planner counted every learner on a live node as a move of its leader. The learners of a full node are never promoted, so each leader of `--max-moves` of them could start no move again.

**Fix.**

- A learner is not counted if its node is full or stalled, or its leader cannot reach it.
- A learner can be stuck for reasons that no report shows, such as a snapshot that does not fit. After `--replace-after` it therefore no longer counts against its leader's evacuations. It still limits balancing, and the moves to its own node.
- A learner or lagging voter counts as lost once its node has been full or stalled for `--replace-after`, or is decommissioned in that state. It is rebuilt elsewhere, and a move to it is reversed. A current voter stays.

**Cost.** The other nodes need space for a full node's learners, as they do for a dead node's replicas. If copies outlast `--replace-after`, a leader can exceed `--max-moves`; it still sends only four snapshots at once. A learner behind a cut link is not replaced, since the reports do not show which end is faulty.

**Tests.** `internal/cluster/placement/blocked_learner_test.go`.
