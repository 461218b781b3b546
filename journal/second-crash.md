# A crash during another node's catch-up

## Problem

`bench failover --faults second-crash` at 60% of the capacity of three one-core nodes stalled for 1.3 to 3 s, but
its slowest payment took 10 to 30 s, and up to 30,000 were refused. The earlier guess blamed the detection of
overloads. A trace of each node's leaders, CPU time and entries, four times a second, showed three other things:

| Observation | Figure in one run |
|---|---|
| The stall is the returned voter's apply, since credit waited for it | 250,000 entries at 270,000 per second, on a full core. The leader was 50% idle |
| Only the surviving voter can win the failovers, so it then leads everything | It ran at 100% and served just the arriving rate. The other voter ran at 30%. The controller, which had failed over too, moved the first leader 3 s later |
| Two nodes have only 10 to 30% more capacity than that load | Each second of a stall takes 3 to 10 s to drain |

## Changes

**The follower logs first, and applies later** (`partition/apply_backlog.go`). That holds only while no quorum exists
without it. A background catch-up is still paced by its apply.

| Option | Verdict |
|---|---|
| Withhold the commit index from the follower | Rejected by reasoning. The backlog has a demotion and a promotion, and a replica may campaign only if it knows that they are committed |
| Apply all of every follower's entries as bulk work | Rejected by reasoning. A saturated follower would always have a full backlog, which each failover would wait for |
| Read the backlog back from the disk | Not built. It would remove the bound of 128 MB per node and 16 MB per replica, beyond which the stall again grows with the apply |
| A limit on the apply alone | Chosen. A committed entry that awaits its sync is in the same state, so voting and recovery are unchanged |

Three things slowed the first version. Each compaction of the log copied the unapplied entries. A checkpoint logged the
backlog again, which was 12% of the follower's time. And the steps took the loop between two appends.

**The winner of a failover hands off by itself** (`partition/leader_relief.go`), if calls wait for its loop and a current voter
leads fewer of the partitions that the two share. Only a term that began with a failover moves, so it cannot oscillate or undo
an operator's transfer. The first version moved each leader as soon as its own partition had caught up. The
new leaders then slowed the other catch-ups, and the stall grew to 3 s. It also took a partition's first election for a failover, and so
moved the leaders that `bench storm` had just placed.

**A returned node's backlog waits 100 ms for its promotions.** On a slow link, the reply to a recovery had queued behind the first
appends of other partitions in 2% of the simulator's seeds, and now does in none of 2,000.

## Results

Three one-core nodes and the driver had eight CPUs, with under 1% of steal time. The disk and the memory were shared with other
work, and the runs were not alternated. Every run verified. The common flags are
`--faults second-crash --fault-duration 7s --server-cores 1 --hot-payee-rate 20 --settle-duration 3s`.

| One client at 60% of 29,000 to 40,000 payments/s, `--crash-delay 300ms` | Stall, s | Slowest payment, s | Failed |
|---|---|---|---|
| Before | 1.7, 1.3 | 13.9, 9.7 | 0, 0 |
| The first version of the handoff alone | 3.2, 3.0 | 19.0, 20.3 | 12,353, 0 |
| Both changes, without the postponed checkpoint and the pause of the steps | 1.7, 1.0, 1.4, 0.7, 1.1 | 22.7, 3.8, 12.5, 2.1, 4.3 | 0 |
| Both, with the default delay of 100 ms, and other changes of that day | 0.9, 0.8, 1.1 | 8.1, 8.9, 9.6 | 0 |

The run of 22.7 s was overloaded before the second crash. The final handoff was not measured alone on real processes. In the
simulator it lowered the slowest payment after a single crash from 2.0–6.8 s to 0.9–3.9 s over 20 seeds, where the apply is no limit.

With `--clients 3000 --remaining-capacity --load-fraction 0.8`, commits stopped for 0.8 to 1.2 s. The slowest payment took 5.3, 5.2 and 10.1 s,
and none failed. Letting the catch-up queue 50 ms instead of 10 ms shortened the stop by about 0.25 s in two runs. They took 4.1 and 18.6 s, the
latter with 11,612 refusals, so that was not kept.

## What remains

- **The slowest payment waits for the whole drain.** Once the calls of the stall exceed a second of work, they get only spare permits:
  at most about 3% of all in the trace, while new calls took under a second. That is the order of [admission](admission.md).
- Logging takes 2.5 µs per entry, of which the largest parts are decoding, encoding and the preparation of log segments.
- A crash before the promotion still stops the partition. On saturated one-core nodes the peers connected 20 to 80 ms after the returning node
  had begun to serve, so the benchmark's default delay of 100 ms can hit that. It did in one run before these changes, and in 1 of 12 after them.
  Of those 80 ms, 49 were the peer's pause between two dials, which the returning node's connection now ends. That shortens the race, and does not remove it.

`TestKnownIssueCrashDuringCatchUpDelaysPayments` crashes the second node as soon as the first is promoted. The simulator needs a longer absence than real nodes: its
slowest payment took 0.9 to 1.9 s after 7 s, 1.7 to 3.7 s after 15 s, and 19 to 22 s after the test's 30 s, against 0.3 s without a catch-up. Those runs were not traced.
