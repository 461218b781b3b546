# Regions, leader preference and zone outages

A cluster had no preference for leaders, and rebuilt a whole unreachable zone in the others. All 30 partitions of a six-node cluster then had a majority in one zone, and `diagnose` reported no problem.

## Decisions

None of the rejected options was built.

- **The policy is a directory entry.** The metadata partition orders changes, but elections need the policy while it has no leader.
- **One cost function** serves the founding, the planner and the report. Only a cost above what the members could reach is a violation, or three nodes in two zones would never be healthy.
- **Five nodes do not always mean five metadata voters.** In the zones a, a, a, b, c, three voters survive the loss of any zone and five do not.
- **Leaders return by themselves.** The controller moves 8 leaders per node in a round of 3 s at 300 nodes, so 1,700 leaders per node would need ten minutes.
- **Hold-down.** A leader that moves to a node that fails again pays a failover. Pings list unreachable peers, so a node that has returned in part attracts nothing. The 8 s are a guess.
- **A zone outage stops the `--replace-after` timer.** If it only withheld the action, the last node of a returning zone would be replaced as soon as the others were back.

## Measurements

`bench regions --nodes 5 --server-cores 1 --partitions 100 --clients 40 --rate 300 --accounts 100000 --transactions 1500 --control-duration 4s --settle-duration 3s --fault-duration 10s`, three replicas, one run each, on three cores that also ran a compiler. Both verified without a failed payment, and all 1,500 open payments committed.

| Event | Control p99 | Slowest payment | Preference restored |
|---|---|---|---|
| `evacuate` | 74 ms | 148 ms in the drain of 296 ms; 256 ms just before it | 0.7 s |
| `blackhole` | 110 ms | 1,990 ms; partial return 249, flapping 141, return 89 | 8.0 s |

