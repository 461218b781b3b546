# Independent checks of replication, the recovery floor, load splits and replica checks

## Problem

[Replication without the library's `Step`](steady-state.md), frames, reused buffers, the [floor without a demoted voter](bugs/demoted-voter-stays-in-floor.md),
[load splits](hot-partitions.md) and the corruption listener of [replica checks](replica-checks.md) needed a review by someone who had not written them.

## Result

Nothing lost a commit, answered wrongly or stopped payments for longer than its fault. Two guards had no Go test that failed without them, and now have one.

## Suspicions from reading

| Suspicion | Why it is harmless |
|---|---|
| `RecordSync` of an earlier output raises `durableIndex` above a snapshot that is being installed, since the old log still has that entry | It can. The commit index cannot pass the last index, and the next `addEntries` lowers `durableIndex` again |
| A campaign between `TakeOutput` and `AppendEntries` votes with an outdated last position | `handleRoleChange` only sets a timer |
| A reused buffer is retained | The log, the connections, `ProposeBatch`, `MergeProgress` and messages to the own node all copy |
| An entry behind a demotion commits with the demoted voter, which then leaves the floor | Every leader ignores that voter's acknowledgements while the demotion is in its log |
| An empty replica takes a newer descriptor from a snapshot offer, and drops a voter from its floor without having applied anything | That demotion has committed without the demoted voter, so a remaining voter's reply covers the earlier commits |
| Without a fatal corruption listener, an iterator skips a damaged block | Every read but `VisitSpan` passes the returned error to the fatal handler, and only digests call `VisitSpan` |

## Runs on unchanged processes

All shared five CPUs of a loaded machine. The recorded runs had one network namespace and one tmpfs per node, and an independent search for a serial order.
Each run ended with a successful `check replicas`.

| Nodes | Faults and changes | Commits |
|---|---|---|
| 4 | Kills, SIGTERM, pauses, cuts, resets, empty and old disks, beside switches, splits, moves and replica checks | 22,850 |
| 3, race detector | Kills, SIGTERM, cuts, resets, a slow link and empty disks, beside switches, splits and checks | 5,384 |
| 4 to 6, three runs, two with zones | 500 moves, beside 56 kills of two or all nodes, and 29 old or empty disks | 53,112 |
| 6, five voters | Kills of up to all nodes, one-way cuts, pauses, an old disk and latency spikes, beside moves and splits | 4,728 |
| 3 | 84 splits with switches and checks, and no fault. No conflict-free transaction aborted, and the slowest commit took 211 ms | 34,316 |
| 3 | The same with latency spikes of up to 750 ms. Two conflict-free transactions aborted as in a failover, and the nodes did suspect each other | 3,655 |
| 3, two runs of `bench hot-range --factor 1.6` | Seven load splits each, beside kills, SIGTERM, pauses and checks. Balances and ledgers were right | 1,665,410 |

Both overloads outlasted their splits, so their slowest commits took 30 s. The first had a steal time of 5.1%.

A sole node with overwritten rows in several tables got one flipped bit in a table or blob file, 109 times. It refused 34 starts. After each other start came
`check replicas`, and then point reads, a scan, a reverse scan, or 64 MiB of writes and point reads. The check reported 33 damages, and the node survived it each time.
It exited at the later requests in 22 of those. No answer was wrong. In the other 42 cases neither the check nor the reads met the damage. Two thirds of the
large values were overwritten ones, and a [later check](unnoticed-damage.md) located such bits.

## The adapted tests

Each was run with its guard removed.

| Test | Without the guard |
|---|---|
| The deposed-leader scripts, with `DiscardDeferredInput` | The same three fail for a confirmation without a quorum, with the old and the new helper |
| The three unit tests that now call `StartPlannedCampaign` | Each fails |
| A frame before its activation, which is no longer a planted bug | `TestFormatVersionRisesOnlyWithAllMembers` fails |
| A frame that each loop handles whole, which is no longer a planted bug | Packages `partition` and `sim/handoff` passed. `TestFrameCreatesEachReplicaOnItsOwnLoop` is new, and fails |
| The comparison of generations in `IsBelowFloor`, without which Spin finds a loss | Package `rejoin` passed. `TestVoterStaysInFloorIfOldDiskPrecedesItsPromotion` is new, and fails |

`TestChangeEntriesLeadToMembersOfDescriptor` lost its comparison with the library, but `NewChangeEntry` now makes it for every entry. The deleted codec test covered a deleted codec.
`TestGroupMatchesLibrary` passed 1,000 seeds. It reaches neither a sole voter's confirmation nor one before the term's first commit.

## Not tried

Power losses, mixed builds, a Raft snapshot from a damaged leader, and a scripted restart of both other voters during a pending demotion. The random runs may or may not have reached the last.
