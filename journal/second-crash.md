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
