# One wide commit that waited for a lock stopped the cluster

**Found by** a model tester. A commit on 400 or 1,000 partitions waited 1.8 s for one lock. No partition committed
anything afterwards, and a node grew to 2.5 GiB.

**Cause.** After its first resolution round, each participant probed every other one every 500 ms, whether or not the
previous probe was answered. The home also repeated its round to all participants every 100 ms. These messages share
the urgent queue with Raft's, so they delayed the outcome that would have ended them.

**Fix.**

- With more than four participants, only the home probes them all. Its answer to a probe lists its silent partitions,
  and another participant probes the home and one of those.
- The interval between rounds grows by 100 ms per 128 participants.
- A `pacing.Pacer` per loop spaces the repetitions of unanswered probes and rounds, once there are more than 128.

Two options were rejected by reasoning. If participants probe only the home, their blocked reads no longer name the
unavailable partition. Strictly one unanswered probe per target notices the end of an outage only after the call's
timeout of 5 s, since probes are lost meanwhile.

**Cost.** `Response.silent_partition_ids` is a new field, which earlier builds ignore. A participant of a wide
transaction learns of a third one's outage about a second later, and not at all from a home of an earlier build. Its
reads then wait without naming the cause. A lost round of 1,024 participants is repeated after 0.9 s.
With 1,024 partitions the reproduction's commit took 1.86 s, and the slowest payment 175 ms (one run).

**Tests.** `TestWideCommitThatWaitsCostsMessagesPerParticipant` in the simulator fails without the fix.
`TestReadBlockedByWideTransactionNamesUnavailablePartition` guards the error message.
