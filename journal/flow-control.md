# Flow control per pair of nodes

A node that returned from a 12 s pause stalled the others for seconds. Each partition could send
8 MiB at once, and every heartbeat answer made Raft repeat an append. In
`TestResumedFollowerReceivesBacklogOnceWithinWindow`, commit 2b5ac65 sends 234 MB for a backlog of
4 MB. The test now requires at most 4.2 MB, and a queue of at most 256 KiB.

## Who builds the appends

| Option | Verdict |
|---|---|
| Smaller windows in Raft | Not built. They remain per partition, and a heartbeat answer still ends a probe's pause |
| A gate in the storage's `Entries` | The earlier design. It cannot tell which follower asks, does not see unstable entries, and needs invented messages to resume |
| Credit granted by the receiver | Not built. It changes the wire format, and lost grants need a repair |
| The leader builds appends, and Raft only counts acknowledgements | Chosen. The messages are unchanged, and all credit is the sender's own state |

Windows are per loop and peer, so they need no lock and no wake-up across loops.

## What went wrong on the way

The slow-link case of `TestLearnerCatchesUpWhenSnapshotOutlastsLogInMemory` took about 10 s before.

| Version | Promotion |
|---|---|
| A limit that follows the time until the apply, with a target of 25 ms | Not in 60 s |
| The time until the acknowledgement, with a target of 10 ms | Not in 60 s |
| Two appends in flight even if they exceed the limit | 18.3 s |
| Credit waits for the apply of the previous append only, and a new term probes before it catches up | About 9.5 s |

I first blamed a window that grew too far. The trace showed one entry per round trip instead.

- Asking for the applied index after every answer multiplied duplicated heartbeats without bound, in
  about one seed of 1,000. Now only an answer that shows progress asks again.
- Raft does not see a departing voter's acknowledgements, so recovery missed their loss, and the
  leader ignored that follower's rejections for ever. A rejection now lowers the leader's record to Raft's.
- With all 16 leaders on one saturated node, a learner had not caught up after nine minutes. The leader's
  own loop delayed every acknowledgement, which I had counted against the receiver. With that delay
  excluded, an overloaded one-core cluster caught up in 12.6 s; the run beside it had not ended after 75 s.
  Catch-up thus takes a share of a saturated leader's time.

## Results

**The machine was shared, at load averages of 30 to 110 on 32 cores.** Capacity varied from 9,600 to
18,400 payments/s. All data was verified.

```sh
handoffdb bench failover --faults pause,cut --fault-duration 12s --repeats 1 --settle-duration 6s \
  --server-cores 2 --control-duration 5s --load-fraction 0.6 --capacity-duration 8s --hot-payee-rate 20
```

| Build | Payments/s | Slowest after the pause; the cut | Memory added by the return |
|---|---|---|---|
| Before | 10,130 | 4,395; 8,438 ms, with 24,451 failed | 381; 518 MB |
| Windows, two rounds of each | 7,099 | 151 and 126; 79 and 124 ms | 22 to 80 MB |
| With the retained log | 5,774 | 378; 395 ms (control: 165 ms) | 32; 21 MB |
| The same | 11,063 | 171; 1,995 ms, with 5,097 failed | 28; 14 MB |
| The same, `--round-trip 2ms` | 6,192 | 450; 216 ms | 34; 27 MB |
| The same, `--hot-payee-rate 100` | 9,173 | 9,380; 8,471 ms, with 16,054 failed | 17; 8 MB |
| Final, a new cluster for each fault | 7,946; 10,974 | 121; 199 ms | 7; 8 MB |

Memory is within 128 MB in every run. The 250 ms are not met reliably, and I could not separate the
machine's noise from the product. The benchmark does not move leaders back, so a later round can leave all
of them on one node, which 60% of three nodes' capacity overloads. With the standard threshold for hot
payees, the cluster is already overloaded during the absence. In one traced cut, the slowest
payments waited 1.9 s for the client to rerun them after a refusal.

Both builds ran at the same time for the following pairs, before and after, on two-core nodes.

| Measure | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Payments per core-second | 3,977; 3,833 | 4,360; 4,379 | 3,198; 3,203 |
| `large-txn`, MB/s | 29.3; 28.4 | 27.2; 29.8 | 57.2; 59.9 |
| `storm`, slowest commit in ms | 107; 132 | 60; 71 | 319; 349 |
| `storm`, p99 of the pause in ms | 42; 65 | 27; 33 | 240; 225 |

Four pairs on one-core nodes differed by under 2% in payments per core-second. Three pairs that ran one
after the other were 11 to 16% lower after the change, under a load that I did not control. The storm's
pause was longer in five of six pairs. That may be real, since the third voter now needs a probe and
credit after a switch.

## Credit of a removed replica

At first, only the leader that proposed a removal returned the follower's credit. A successor that applied
the entry no longer visited that follower, so its appends and its ticket stayed in the shared window until
the term ended. An urgent ticket would have held back all background catch-up from that loop to that node.
The credit now returns wherever a leader applies a removal.
