# Hold time of a busy key, and frequent deadlocks

Simulated figures are from the deterministic simulator with the real client and the standard
payment. It charges network and disk time but no CPU, and varies each delay by ±50%.

## Hold time

A payee that is read for update 100 times a second needs its lock back within 10 ms. On 600
machines it took longer, and the queues grew for the whole run (`scale.md`).

The reproduction has 6 nodes, a 1 ms sync, and Poisson payments to one payee at 95/s for 20 s.
Credits by `Add` to another account load the payee's partition, at 250/s or, for "busy", 2,500/s.
Hold time is the mean interval between two grants while there is a queue. At a 2 ms round trip:

| Step | One partition | Two partitions |
|---|---|---|
| The value reaches the client, and the commit returns | 2.0 ms | 2.0 ms |
| Replication, of the slower prepare if there are two | 3.3 ms | 3.6 ms |
| The votes reach the client, and its `Finish` returns | | 2.1 ms |
| Hold time | 5.3 ms | 7.7 ms |
| Batch delay, added on a busy loop | 1.5 ms | 1.8 ms |

Wounds played no part: at most 0.4% of the payments were rerun. In a large cluster the busy payees
are paid from other partitions, so the right column matters. Two changes were kept. Both apply only
to a commit that another request waits for.

- **No batch delay.** The commit's entry is sent at once.
- **The vote comes directly.** With its own proposal, the leader asks the other participant for its
  prepare record, and commits when it has both. That is one hop instead of two, and it overlaps with
  the leader's own replication. The question also ends the other leader's batch delay.

| Hold time in ms, one seed | One partition, busy | Two partitions | Two partitions, busy |
|---|---|---|---|
| Before | 6.9 | 7.7 | 9.5 |
| No batch delay | 5.9 | 7.7 | 8.4 |
| Direct vote | 6.9 | 6.4 | 7.4 |
| Both | 5.9 | 6.4 | 6.8 |

Ending the other leader's delay matters only if its loop is busy too. With 10,000 credits/s it
gave 7.4 ms against 8.0 to 8.1.

Latency of the payments to that payee from other partitions, in ms, for three seeds:

| Round trip | Hold time | p99 before | p99 after |
|---|---|---|---|
| 2 ms | 7.7 to 6.4 | 49, 53, 87 | 33, 35, 39 |
| 2 ms, busy | 9.5 to 6.8 | 138, 233, 343 | 50, 50, 51 |
| 3.2 ms | 11.4 to 9.4 | 875, 1,340, 2,441 | 140, 167, 182 |

The last row has the 11 to 13 ms payments of the real machines. Its queue no longer grows, but the
lock is still in use 89% of the time, so that payee stays far above the 25 ms target.

The direct vote goes to all three voters, and opens connections outside the copysets, which close
after an idle minute. That cost was not measured on a large cluster.

Not built:

- **Passing the lock on at proposal.** The next holder may not see the value before it is durable,
  and by then it gets the lock anyway. The hold time on one partition is already that bound: one
  round trip to the client and one replication. Only one-shot writers would gain.
- **Returning the value of a prepared transaction,** with a commit dependency. The hold time would be
  one round trip, but a read could return a value that never commits.
- **Letting the next client collect the votes.** It would save the remaining hop, 1 ms of 6.4, and
  needs conditional grants in the lock table, the handoff and the client.

## Frequent deadlocks

512 clients on two accounts committed 13 payments/s. Nearly every payment deadlocked: with both
accounts read, through their opposite order, and with a credit by `Add`, because the commit needs
the account that the other payer holds. The head of a queue then waited 25 ms, or up to 100 ms for
its timer. A holder whose prepare was unapplied cost another 100 ms.

Simulated payments/s, with a 0.2 ms round trip and one seed. Each cell has payees that are read,
and payees that are credited by `Add`.

| Variant | 2 accounts, 512 clients | 2 accounts, 4 clients | 10 accounts, 512 clients | 100 accounts, 512 clients |
|---|---|---|---|---|
| Before | 35, 10 | 118, 22 | 116, 66 | 1,206, 1,077 |
| Lock a statement's keys in key order | 926, 10 | 920, 22 | 72, 66 | 515, 1,077 |
| Detect cycles within a partition | 918, 878 | 920, 860 | 346, 160 | 1,660, 1,814 |
| No delay with 4 waiters | 902, 866 | 118, 22 | 1,624, 2,122 | 3,176, 4,262 |
| No delay after a wound, until the key is idle | 907, 872 | 184, 65 | 1,598, 2,126 | 3,717, 4,876 |
| No delay for 1 s after a wound, on that key | 861, 792 | 861, 838 | 1,276, 1,502 | 3,572, 6,288 |
| The same on the whole partition | 884, 850 | 884, 865 | 1,536, 2,001 | 4,760, 10,721 |
| Never a delay | 902, 874 | 908, 879 | 1,607, 2,124 | 5,028, 11,482 |

Wrong guess: that a fixed lock order is the remedy. It cannot order a credit, which is known only
at commit, and it halved the throughput on 100 accounts. The likely cause is that an old transaction
then joins its second queue late, behind a younger holder. An order on the client was not tried.

Never delaying is fastest, but would abort a transaction whenever two arrive out of age order, as
resent requests do after a planned switch. So would a rule on the queue length. The partition-wide
period was chosen, and starts only with a second delayed wound within 2 s, so that one slow holder
does not start it. A new leader has no history. During the period, a holder that was committing is
wounded as soon as it is prepared.

Real processes, `bench payments --server-cores 2 --duration 5s` with 512 clients, alternating, on a
shared machine with a load average of 30 to 70. "After" includes the shorter hold time.

| `--accounts`, `--partitions` | Payments/s before | Payments/s after | Aborts per payment after |
|---|---|---|---|
| 2, 1 | 13, 14, 13 | 417, 542, 496 | 1.3 to 1.4 |
| 10, 2 | 112, 108, 106 | 996, 1,344, 1,155 | 0.6 to 0.7 |
| 100, 4 | 966, 964, 1,086 | 5,501, 5,524, 5,627 | 0.5 |

Before, a quarter of the payments on two accounts timed out after 30 s; now none fails.

| Standard workload, saturated, 8 s | Before | After |
|---|---|---|
| Payments/s | 16,877, 19,694, 19,569, 18,832 | 19,286, 17,917, 21,095, 20,622 |
| Per core-second | 5,294, 5,846, 5,645, 5,158 | 5,128, 5,423, 5,586, 5,416 |
| p99 in ms | 474, 186, 180, 223 | 153, 417, 115, 112 |

At 3,000 payments/s with a switch every 50 ms, three runs of each had no abort.

Eager wounds exposed a wrong cause. If a wound reached the other participant before the commit did,
the client saw "settled", which benchmarks count against switches: 2 to 8 times per run. The status
query now says that it comes from a conflict.
