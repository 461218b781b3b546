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

**Eight at once.** Eight commits on 1,024 partitions each waited 6 s, and were rerun meanwhile, on three nodes that
shared four contended cores. Each cell is one run without and one with the crash of a node.

| Build | Failed payments | Slowest payment | Payments in the first 6 s |
|---|---|---|---|
| The fix above | 2, 2 | 4.0 s, 4.0 s | 95, 106 |
| Participant lists are checked by sorting; comparing all pairs took 31% of the CPU | 0, 0 | 1.8 s, 2.3 s | 134, 130 |
| From 128 participants on, only the home starts a round in the first 2 s | 0, 0 | 2.5 s, 1.3 s | 301, 298 |

The nodes always recovered, within 930 MiB, but thousands of waiting participants still delay other payments.
The last step costs up to 2 s after a lost outcome of such a transaction, unless a request waits for its locks.

With three nodes and the client on two contended cores, the slowest payment took 5.5 to 7.6 s in three runs. With a wait of 18 s it took
53 s (one run), and three of the eight commits were refused as overloaded. The known issue `large-commits-delay-payments` runs that load.

**Rounds that outran their answers.** Counters per call site showed that the home's node sent about 5,000 status queries and
2,000 probes per second. A round queried all 1,023 other participants at once, each answer listed all participants, and the pacer
counted the round as one message. Once the answers took longer than 0.9 s, every round was repeated before it had ended.
The other participants added a round each per 0.9 s. All this is urgent work, so the loop admitted no payments.

- A round of the home awaits at most 64 answers, and the interval before the next one starts at its last query.
- Participants that have voted are queried after all others, and are not probed. A repeated round costs one query per missing vote.
- Sweeps start 128 rounds per second and loop for other participants, unless a request waits for them or an abort was reported.

Deferring the voters without the limit of 64 did not help (7.7 and 8.6 s): in a backlog no vote arrives before the next round.
Reusing earlier votes would save the last pass, but a voter may have lost its record or learned the outcome since.

A round of 1,024 participants now takes 16 round trips. If an outcome is lost, a loop releases 128 participants per second
for which no request waits, [unless one has found it](orphaned-wide-commit-resolves-slowly.md).

With these limits, on a busy machine, the slowest payment of each run took:

| Cores | Wait for the lock | Slowest payment |
|---|---|---|
| 4 | 6 s | 0.46, 0.54, 0.63, 0.64, 0.68, 0.74, 1.0 and 3.3 s |
| 2 | 6 s | 1.2 and 2.3 s |
| 2 | 18 s | 1.0, 1.5 and 3.2 s. In one run, a wide commit was refused as overloaded |

**Still open.** The prepare and outcome records of eight such commits, and of their reruns every 2 s, saturate the nodes by themselves.
A client collects a commit's permits and then sends all its requests at once, so admission does not spread them. A profile
shows no dominant cost: flushing the prepare records takes 9%, and looking up the participants 6%. Pacing the requests was
rejected by reasoning, since all participants must prepare within 2 s of the first.

**Tests.** `TestWideCommitThatWaitsCostsMessagesPerParticipant` in the simulator fails without the fix.
`TestReadBlockedByWideTransactionNamesUnavailablePartition` guards the error message.
`TestWideRoundLimitsUnansweredQueries`, `TestRepeatedWideRoundQueriesVotersLast` and `TestSweepsLimitRoundsOfWideParticipants`
in `internal/txn` fail without the limits.
