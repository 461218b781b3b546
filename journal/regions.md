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

## Five replicas at full size

`bench regions --event EVENT --clients 220`, otherwise the defaults, on 32 cores with a load average of 35 to 110 from other work. A limit
of 20,000 file descriptors excluded 3,000 clients. Every finished run verified. Times are in milliseconds.

| `evacuate` | Control p99 | Drain | Slowest from the drain on | Survivors of 60,000 |
|---|---|---|---|---|
| 300 clients, before the seal's fix | 56 | 4,243 | 275 | All |
| Before that fix, load 84 | 109 | 7,335 | 13,631 | 59,946 |
| | 55 | 4,349 | 366 | All |
| 15% steal | 51 | 4,617 | 265 | All |
| | 87 | 4,762 | 846 | All |

| `blackhole` | Control p99 | Slowest in the loss | Partial return | Flapping | Return | Failed |
|---|---|---|---|---|---|---|
| | 62 | 1,596 | 515 | 2,116 | 958 | 0 |
| | 47 | 12,288 | 593 | 368 | 291 | 0 |
| | 107 | 2,331 | 1,420 | 250 | 155 | 0 |
| 5.6% steal | 69 | 1,785 | 318 | 1,091 | 1,043 | 3,011 shed before the fault |

All open payments of b committed, and the preference was back 2 s after an undrain and 10 to 12 s after a return. Two more runs, at loads of
79 and 111, were refused as overloaded while they opened their payments.

- **The 12 s** have no known cause. The guess was an admission window too small for commits that need region c. A quarter of the layout with
  the same rate per loop took 1.6 s, which contradicts that, and leaves the other work on the machine.
- **The benchmark disturbed itself.** It fetched the status of all replicas 20 times a second for one number, which took a fifth of a core per node.
  At 1,000 partitions the slowest payment was 2.3 and 6.8 s with that, and 1.5 s without. The driver still needs 6 to 8 cores, mostly for its proxies.
- **File descriptors** ran out with 300 and 400 clients. That showed as 23,479 expired transactions, and as proxies that stopped accepting.
- **54 lost contexts** are one partition's share. The simulator then found that a handoff among five voters could be on two only, while the target's request
  for votes made the other three refuse it: 2 of 800 seeds with stalls of up to 800 ms, and none of 1,000 once the leader waited for a third copy of the
  seal. One of those two seeds had another cause, which remains: a candidate that wins a term and loses the next has consumed the handoff.
- **The drain** moves about 300 leaders per node and second. In one sampled run, two nodes took 2.2 s, and one stood still for a second, for no known reason.
  Waiting for the nodes in parallel gained nothing measurable with four of them.
