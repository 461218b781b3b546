# With thousands of replicas per loop, a pause of one node stopped all commits

**Found by** a model tester. Three one-CPU nodes had 15,000 partitions. After a pause of 2 s, little or nothing
committed for the 40 s observed, and the resumed node grew to 3 GiB.

**Cause.** Each replica repeated its heartbeats, probes, recovery probes and campaigns on a timer, although the previous
ones were only queued. The repetitions and their answers exceeded the loop's capacity, and its queue had no bound.

**Fix.**

- A `pacing.Pacer` per loop and kind of message lets 128 repetitions per 100 ms pass. Beyond that it spaces them in
  proportion to their number, up to 5 s. A loop with few waiting replicas thus repairs a loss as quickly as before.
  The renewals of the list of lagging voters had the same mistake.
- Ticks take at most a fifth of a loop's time. By reading, a tick of over 100 ms was due again in every turn.
- A loop queues at most 131,072 peer messages, and drops further ones, as the network may.

Two options were rejected by reasoning. An exponential backoff per replica delays the repair of a single loss too. Not
reading a peer's connection moves the queue into the sender's 64 MiB buffer, and lets one loop block the others.

**Cost.** Two atomic additions per peer message, on the payment path. With thousands of waiting replicas, a lost message
is repeated after up to 5 s.

Seconds in which under half of the payments committed, one run each, on a shared machine with load averages of 57 to 94.
All runs recovered fully. All but the first founded their partitions at once, and the first two lack the limit on ticks.

| Partitions | Trigger | Seconds | Largest node |
|--:|---|--:|--:|
| 15,000 | Pause | 8 | 667 MiB |
| 15,000 | Pause | 3 | 551 MiB |
| 30,000 | Pause | 10 | 893 MiB |
| 15,000 | SIGKILL and restart | 2 | 513 MiB |
| 15,000 | SIGTERM and restart | 6 | 553 MiB |
| 15,000 | Restart of all nodes | 12 | 510 MiB |

The unchanged reproduction had 7 and 3 such seconds with the final build. Between those two runs, b5b7aaa committed
under half in all of the 24 s observed.

The remaining time is the elections themselves: a profile of the second run showed mostly Raft's steps and output.
Founding 15,000 partitions took 9 to 13 s, and 30,000 took 32 s.

**Tests.** `TestPauseOfNodeWithManyReplicasCausesNoRetryStorm` in the simulator fails without the fix.
`TestPeerQueueIsBoundedAndKeepsLocalMessages` checks the queue.
