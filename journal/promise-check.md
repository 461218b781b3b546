# Checking the promises

Eight independent checks, newest first. Each was made by a model that wrote neither the product nor its tests.

| Commit | Where | Result |
|---|---|---|
| e7fbfaa9 | One machine, 21 scenarios | No wrong answer in about 440,000 commits, and no missed time bound where one was measured |
| b4b965b to 42969d2 | One machine, 11 scenarios | No wrong answer in about 200,000 commits, over 50 restores and three feed readers. Three findings about delays |
| 44cfaba | One machine, 29 scenarios | No wrong answer or missed time bound in about 900,000 commits |
| de31105 to 263a5d1 | One machine, 44 scenarios | No wrong answer in about 2.3 million commits, 187 backups and 16 restores |
| 5346fbc | One machine, 39 scenarios | No wrong answer in 2,829,540 attempts. A sudden overload of a very slow node can leave a few outcomes unknown |
| b8e1754 | Five machines | No wrong answer in 1,934,086 attempts. A compaction can delay a node's start by over 10 s |
| cff9ea1 | One machine, 28 scenarios | No wrong answer in 480,038 attempts. Four faults were found up to that commit |
| 2526d38 | Several machines, and one | No wrong answer. Four findings about delays |

## Check of e7fbfaa9, on one machine

No wrong answer in about 440,000 recorded commits of 21 scenarios, and no missed time bound in the runs that measured one.

### Method

Each node is an unchanged process in its own network namespace. A recorder, which shares no code with the product's checker, uses the Go client, the gateway and the command line. It sends short deadlines, resends, concurrent copies, stale tokens and status queries.

The checker searches each group of 24 keys for a serial order that respects real time. It matches the feed with the commits, and compares every snapshot, export and restore with the state at its instant. Afterwards every partition must serve, and `check replicas` must pass.

It rejected 182 of 185 planted violations of 37 kinds, and each kind at least twice. The three misses were named snapshots with another time, and were not examined. In a first attempt it missed both kinds of wrong status, because the planting step had removed most of the transactions that those answers belong to.

A run has 60 s of load on three CPUs, with 1% of steal time on the machine. Two planned runs had 8 and 12 CPUs, and 12%. Data is on tmpfs, except for power loss. Switches, drains, splits and moves accompany nearly all scenarios.

| Scenario | Events | Commits per run | Result |
|---|---|---|---|
| Planned | SIGTERM, with rebuilds disabled and 200 open transactions | 52,601; 61,803; 43,991 | Valid |
| Planned, five replicas | Drains and SIGTERM of zones, 20 ms apart | 20,825 | Valid |
| Five replicas, disks | Two empty or old disks, restarts beside a dead node, backups | 14,965 | Valid |
| The same, distant | TLS, 80 ms between nodes, kills of all | 1,389 | Valid |
| Four of five | Two nodes lost, a third restarted, a fourth crashed | 5,219 | Valid |
| Resize | Three and five replicas in turn, kills of zones, empty and old disks | 9,411 | Valid |
| Upgrade | From 1adb5090, with kills, pauses and cuts | 16,088; 17,465; 15,176 | Valid, but see 1 |
| Short retention | 20 s, and clients that are paused, killed or have wrong clocks | 4,495; 4,781 | Valid, but see 2 |
| Power loss | Of one node or all, and stalled disks | 18,569; 14,363; 16,630 | Valid, but see 3 |
| Full disks | On one to three nodes, and one wrong clock | 11,904 | Valid |
| Bulk rows | Empty and old disks, slow links, replica checks under load | 5,974 | Valid |
| Clocks | All wrong by up to 5 s, with kills and cuts | 12,586 | Valid |
| Lost node | Six runs of `partition recover --confirm` | 8,219 | Valid |
| Clones | A second process on a copy of a disk | 6,680 | Valid |
| Client cuts | Between clients and nodes | 1,584 | Valid |
| Replacement | Decommissions and joins, with kills and pauses | 18,992 | Valid |
| TLS | Certificate reloads, kills, cuts and old disks | 13,964 | Valid |
| Import and export | 19 exports, whole or from a plan, and 19 round trips of binary rows with a killed import, under faults | 10,740; 7,670 | Valid, but see 4 |
| Java, two scenarios | Kills, pauses, cuts, resets and latency spikes | 3,524 and 2,259, beside 3,808 of the recorder | Valid |
| Rival commits | 40 s with about 4,000 pairs of different commits of one token | 8,492; 7,190 | Valid, but see 3 |

The Java worker has a simpler checker, which was not tested with planted violations. It compares ledger rows, account versions, `get`, snapshots and a feed consumer with the outcomes.

### Rejected runs

1. One feed read failed as interrupted after a split, while all nodes still ran 1adb5090. That is a known bug of that release.
2. A client whose clock was 30 s behind, with a retention of 20 s, was refused as expired, as the guarantees allow. The recorder also crashed in a client whose clock was an hour behind. The rerun set no clock back by more than 8 s.
3. Twice the recorder took a committed transaction for aborted, because neither of two rival commits returned success. Both followed an abandoned `Execute`. In the run that logged the answers, the winner's first copy timed out, and its resend and the rival both got `ALREADY_EXISTS`, which says that it has committed. [gateway.md](gateway.md) explains that case. In the power-loss run the same cause is an inference. Without an abandoned `Execute`, 3,784 pairs had one success and one `ALREADY_EXISTS`, or two aborts.
4. An import and an export that started while all nodes were down could not connect. The rerun repeated such commands.

### Time bounds

Four nodes with 24 partitions and real syncs shared six or seven CPUs with the load: about 2,000 commits a second, 2,000 open transactions and an archive. Each kind of event had two runs of 60 to 80 s, with 2 to 22% of steal time. None of 1.6 million short and 424,000 open transactions failed. Rebuilds were enabled only for kills and pauses.

| Event | Count | Worst result | Bound |
|---|---|---|---|
| None, one run | | Commit in 26 ms | |
| Switch | 419 | Commit in 50 ms | 2 s |
| Drain | 83 | Commit in 68 ms | 2 s |
| SIGTERM | 20 | Commit in 63 ms, exit after 385 ms | 2 s for the commit |
| Kill of a node | 20 | Commit in 82 ms | An election |
| Pause of a node, for 2 or 7 s | 22 | Commit in 517 ms | An election |
| A client with 48 locks is killed or stopped, half of them beside a drain | 72 | All 48 keys written after 1.94 s; the medians were 1.3 to 1.7 s | 2 s |
| Archive's lag, when `status` returns | All runs | 9.0 s in one run with pauses, and otherwise 4.6 s | 10 s |

In the planned scenarios, the slowest commit without conflicts took 734 ms, and the archive's lag reached 6.5 s. It reached 11 to 26 s in four runs that stopped all nodes at once, where the bound does not apply. With all clocks wrong by up to 5 s it reached 11.6 s; the manual allows 5 s more for clocks that are ahead, but that cause was not confirmed.

The product's own benchmarks ran once each, on ten CPUs. In `bench storm`, 60,000 of 60,000 transactions survived a drain and a SIGTERM, and the slowest commits took 79 and 46 ms. In `bench large-txn`, 500 MB committed across switches, and the slowest payment took 93 ms.

### Result per promise

| Promise | Record | Result |
|---|---|---|
| Acknowledged commits are durable, and a deposed leader acknowledges none | All with faults | Held |
| Exactly once, atomic, no effects of an abort, and a definite status | All | Held |
| Strict serializability, linearizable `Get`, conditions, floors and ceilings | All, also with wrong clocks | Held |
| Open transactions survive planned changes, and the client rebuilds after a failover | Planned, and the time bounds | Held |
| A feed has exactly the commits, in order, also from cursors and initial scans; named snapshots match it | All but full disks, lost node, Java and rival commits | Held |
| A restore has exactly the commits up to its instant; backups and exports show one instant | Those with an archive, five replicas with disks, import and export | Held, and no archive began a second generation |
| Five replicas survive two failures or two lost disks | Five replicas with disks, four of five | Held |
| Resent and rival gateway commits apply at most once, and no abandoned `Execute` commits | All; the upgrade has only resends | Held |
| The Java client commits once, and its feed consumer sees each commit once | Java | Held |
| An upgrade serves throughout, apart from the faults | Upgrade | No wrong answer; one commit without conflicts took 16 s under faults, which was not examined |

### Not checked

- Production scale, several machines, thousands of clients and overload.
- Accepted losses, undetectable rollbacks, corrupt files and failed syncs.
- Kafka, S3, encrypted archives and CSV.
- Roles, key prefixes, revocation and the audit log.
- The size limits, placement rules, balancing, alerts and the console.
- Time bounds under cuts, stalled disks and several simultaneous faults.

## Check of b4b965b to 42969d2, on one machine

### Problem

No earlier check covered five replicas, session leases, feeds, named snapshots, the archive, reverse scans, range deletes or the Java client.

### Method

The harness uses the Go and Java clients, the gateway and the command line, and shares no code with the product's checker. Each node is an unchanged process in its own network namespace.

Go, gateway and Java workers share groups of 24 keys on several partitions, with short deadlines, resends and concurrent status queries. Three more groups have one worker each, so any abort or wait there is the store's. Client processes take locks, and are then killed, stopped or left idle.

The checker has three steps:

1. It searches each group for a serial order that respects real time, and explains every read, condition and status answer.
2. It matches each transaction of the feed with exactly one commit, and replays them in timestamp order, which must be a serial order too.
3. It compares the other feed readers, and every snapshot and restore, with that replay at their timestamps.

It rejected 515 of 520 planted violations of 26 kinds, in four records, and each kind in every record. Three of the five misses were a restore that was dated 3 s later, in a record with long outages; the others were not examined.

| Scenarios, of 40 to 100 s | Events |
|---|---|
| Planned, with three and with five replicas | Switches, also of both partitions of a payment, drains, splits and moves. SIGTERM in one, and changes of the replica count in the other |
| Faults with three, with five, and with a changing count | Also kills of one, two or all nodes, pauses, cuts in one or both directions, and wiped and old disks |
| Failover of one of three, and of two of five | A kill, pause or isolation of 7 s in a healthy cluster |
| S3 | An encrypted archive on SeaweedFS, transactions of 24 MB, and a zone of two nodes killed and wiped two or three times |
| Large, clients and storm | 500 MB across switches; 2,000 clients; 60,000 idle transactions on 50 leaders, with a drain and with SIGTERM |

### Result per promise

The figures are of 63bf383, with one scenario at a time on three shared CPUs and real syncs. That run was disturbed, with 30% of steal time. It had 63,459 commits, 1,631 transfers, 134 drains, 143 splits and 130 moves.

| Promise | Check | Result |
|---|---|---|
| An acknowledged commit survives crashes, pauses, cuts, and a wiped or old disk | Step 1, with a final scan | Held |
| A transaction ends once on all partitions, and an abort has no effects | Steps 1 and 2; 15,584 aborts | Held |
| A status query is definite | 3,287 unknown outcomes and 46,687 answers | Held |
| Strict serializability, with no lost or doubled update, and no write of a deposed leader | Step 1, while clients reach isolated and paused leaders | Held |
| Floors, ceilings and `ConditionError` | Step 1; 27,228 failed conditions | Held |
| `Get`, scans, snapshots, reverse scans and range deletes | Step 1; 22,150 calls with a reverse scan, and 3,951 with a range delete | Held |
| The gateway and the Java client | The same keys; 11,177 and 11,491 commits | Held |
| An abort is retryable | `IsRetryable` of each Go error, other than `ErrClosed` | Held |
| An open transaction continues through planned changes | The groups without conflicts | 4,215 of 4,215 |
| A switch delays a new transaction by at most 2 s | The same | 0.15 s, and 0.35 s with 2,000 clients |
| The storm aborts nothing, and no commit takes 1 s | A probe of each partition | 120,000 of 120,000, and 0.24 s |
| 500 MB do not hold up small transactions | The same groups | It committed, and they took at most 0.44 s |
| Five replicas, and changes of the count | 23,562 commits, and 14 completed changes | Held |
| Commits resume after a minority fails, and the Go client rebuilds | The failover scenarios | 0.72 s, and 581 of 581 |
| A crashed or silent client blocks another for at most 2 s | 104 processes, 34 of them killed during the commit | 1.58 s |
| Abandoned locks end after 10 s | `txn list` | 10.37 s, under switches |
| A live client keeps its locks | 12 s of idling before a younger waiter | 26 of 26 |
| A feed has each commit once, whole and in order, also from a cursor or an initial scan | Steps 2 and 3; readers in Go, Java and the command, restarted at random | Held for 59,621 transactions |
| One client's commits keep their order in timestamps | The returned timestamps | Held |
| A named snapshot is exact, also from followers and in Java | Step 3, up to 16 s after its creation, and for one at the end of the run | Held |
| A restore is exact, and no older than the reported timestamp | Step 3: during the load, after a kill of all nodes, at random instants, and at and 1 ns before a large commit | 8 of 8 from S3, and 4 of 4 from a directory |
| A wrong key changes nothing | Another key, the public key and none | 12 of 12 |
| The archive's lag stays within 10 s | `archive status` each second | 4.6 s at 5% of steal time, but 31 s here; see finding 3 |

With all scenarios at once on the three CPUs, no answer was wrong either. Starved nodes then failed over, which aborted four open transactions retryably, and locks expired up to 4.3 s late.

### Findings

1. **All nodes wrote the same S3 objects.** SeaweedFS serializes the writes of one name, with retries about a second apart. `archive start` timed out in one of two tries on 6 nodes, and one of three on 12. Each new generation raised the lag to 15 or 16 s. One probe per node, and one writer of the generation's object, ended both.
2. **A switch to a node whose link was just cut waits for TCP.** After a cut of 7 s, the client's connection is in its retransmission backoff, and is replaced only after 10 s. In three of four tries `ss` showed that backoff, and a `Put` took 3.2 to 3.5 s. Without the backoff or the cut, none took 0.3 s. This is a known issue.
3. **The archive's lag rises after a large commit.** With 26 and 30% of steal time, it reached 13 to 31 s in runs with commits of 24 MB. In the run that was examined, both peaks followed such a commit, and an ordinary feed lagged as much. The inferred cause is the documented wait of a feed until those writes have become rows. There was no control run without them.

### Wrong guesses

- A cluster seemed to stay unavailable for most of a minute. Other programs had saturated the disk, and `cluster init` took 23 s too. The harness now times its own syncs, and prints the stalls beside each bound.
- Three versions of the test for retryable aborts were wrong. They counted resolved unknown outcomes, wrapped errors, and `ErrClosed` of a client that the harness had closed.

### Not checked

- Scale, overload, active transactions in the storm, and any time bound on an idle machine.
- Power loss, so that the checker cannot tell whether a sync took place. Clock skew, and full or damaged disks.
- Unsafe recovery, joins, decommissions, clones, leader regions and upgrades.
- TLS, roles, Kafka, import, export, full backups and the limits.
- A client that is cut off while it runs; the silent ones were stopped. The expiry of outcomes and of a feed.
- A damaged archive, an interrupted restore, a range copy, and Amazon's own S3.

### Repeat on 5ca255a9

After the last change to the product, the unchanged harness ran its 11 scenarios side by side, with real syncs and 34% steal time. In 17,573 commits and
12 restores it found no loss or wrong answer, and 37 of its 40 lines passed. Three time bounds were missed, beside stalls of the machine:

| Bound | Slowest | Stalls meanwhile |
|---|---|---|
| A silent client blocks another for 2 s | 2.23 s | 1.55 s |
| Abandoned locks end within 11 s | 11.18 s | 5.33 s |
| The archive lags by 10 s | 16.64 s | 6.86 s |

## Check of 44cfaba, on one machine

A model tester wrote 29 scenarios: planned changes, latency spikes, replays, kills, pauses, cuts, old, wiped and full disks, skew of up to 900 s, power loss, restores, TLS,
a short retention, and mixes with b5b7aaa. Its checker rejected 73 of 75 planted violations of 15 kinds, and missed two doubled `Add`s.

All 29 passed on 44cfaba, and before that on 5092e20. On 44cfaba, planned changes aborted none of about 54,000 idle transactions. The slowest first statement took 181 ms, and the slowest commit 145 ms.
On three earlier commits, 48 of 54 runs passed. Three failures were errors of the harness, one was an expiry with skew above the retention, and two were
[a power loss on a copied directory](bugs/power-loss-after-copied-directory-destroys-node.md).

Not checked: scale, and the time bounds near the capacity or under long latency spikes. Monitoring, `partition recover`, format 1 and most limits were left to the repository's tests.

## Check of de31105 to 263a5d1, on one machine

A model tester made 68 runs with a ledger checker of its own, and a search for a strict serial order of contended transactions. Both rejected doctored records, and the ledger checker
found two known bugs on nodes of b5b7aaa. The runs had planned changes, kills, pauses, cuts, power loss, skew, replays, upgrades with clients of three builds, backups and restores.

| Case | Slowest |
|---|---|
| Drain or SIGTERM with 60,000 open transactions | Commit 606 ms; new transaction 718 ms, or 1,055 ms behind abandoned locks |
| 100 MB of handoffs | Commit 400 ms |
| A transaction of 500 MB across 265 switches | Small commit 54 ms |
| One kill, pause or cut at a time, with the Go client | New transaction 1,595 ms |

No conflict-free transaction aborted under planned changes with latency spikes of up to 60 ms. Twelve runs failed. Six left locks after the harness had rolled back with a stale token, and four were
other errors of the harness. In one, a payment took 2.09 s on a link of 2 to 40 Mbit/s. In one, a gateway transaction kept its locks with a retention of 6 s and skew, which was not traced.
Overlapping faults delayed payments by up to 12.6 s, and gateway callers waited 4 to 8 s during cuts between nodes, for an unknown reason.

Not checked: scale, lock fairness, limits, the loss of two disks, downgrades, the command line, roles and monitoring. All but one of the runs with time bounds used tmpfs.

## Check of 5346fbc, on one machine

### Problem

Since the check of b8e1754, the server has gained permits, a scheduler, request deadlines, escrow, a new handoff,
outcome blocks with a gossiped purge, and its own memtables. The earlier workload had no bounded `Add`, hot key or
overload. Its outcomes never expired, and its values were mostly a few bytes.

### Promises and their checks

| Promise | Check |
|---|---|
| Floors and ceilings hold, also in snapshots | Every read and the final state are within the bounds. Each committed `Add` fits some value that the committed ones allow during its call |
| No `Add` is refused because of one that aborts | Each refusal is explained by committed `Add`s alone. A quarter of the transactions have a condition that fails |
| A busy-key abort or a refusal has no effects | Each attempt writes a row of its own. Timeouts are 2 ms to 1 s, and some holders keep the lock for 600 ms |
| Lock waits and overloads leave no outcome unknown | No unknown result without a fault, for timeouts of 400 ms or more |
| The purge loses no half of a transaction, and no answer changes | Status queries and resent gateway commits at up to three times the retention. `expired` is allowed only after the retention, and the rows then decide the outcome |
| A snapshot waits for the prepared writers in its range | A snapshot of one key, right after its commit is acknowledged |
| Rows survive flushes, compactions and checkpoints | Values of up to 32 KiB whose bytes are verified, and scans of deleted rows in snapshots that are up to 3 s old |
| Active transactions survive drains, and commit within 1 s | Each changes its state every 1.25 s without rebuild, so an outdated handoff leaves a wrong row |

Eleven scenarios were added to the 28 of cff9ea1, and those now run the new workloads too:

- **Contention:** 700 bounded `Add`s per second, or 1,000 requests per second on two pairs of keys, during switches, splits, moves and crashes.
- **Overload:** 18,000 payments per second on three nodes that share one CPU and serve at most 5,000, with a kill, a pause and a SIGTERM. It runs with both builds' clients.
- **Purge:** a retention of 2 or 3 s, with crashes, or with two of five nodes away for 13 s.
- **Storage:** a cache of 8 MiB, with kills, or with wipes, old disks and about 100 replica moves.
- **Drains:** one per second, with 10,000 active transactions on 48 partitions.
- **Builds:** leaders of 2b5ac65 and the new build under contention and crashes. A downgrade of all nodes at format version 1, after flushes and purges, and a second upgrade.

The checker rejects all 43 doctored histories, 20 of them new. Each of three defective servers also failed its scenario:

| Defect | Detected as |
|---|---|
| A new leader rebuilds no reservations | 171 crossed bounds |
| An `Add` that should wait is refused | 624 unjustified refusals |
| The purge deletes commits that name a silent partition | One half-applied transaction, in each of two runs. That margin is small, so repeat the scenario after a change to the purge |

### Results

At 5346fbc all 39 scenarios passed: 2,829,540 attempts, 1,212,043 commits, 51,257 unknown outcomes and 245,639 status
answers. Over 100 scenario runs at earlier commits, from c5a32c7 on, had no wrong answer either.

The machine was shared, with a load of 40 to 150 on 32 cores. Several runs exceeded a time bound while the recorder
itself stalled, or while other work had most CPUs. These were repeated on reserved CPUs:

| Run | Result |
|---|---|
| Overloads of 12,000, 18,000 and 30,000 payments per second | No payment with a timeout of 1 to 3 s ended unknown before the first fault, and no open transaction aborted |
| The same with six busy loops on the servers' CPU, and three sudden starts | 6 of 216,000 payments ended unknown. The three that were inspected had timeouts near 1.1 s, and sent their commit with 0.2 to 0.4 s left |
| 3,000 bounded `Add`s per second near their bounds | No unknown outcome except with the shortened timeouts, and other payments took at most 0.17 s. Snapshots of those accounts took 4 s at the median. There were 4 splits, against 52 at 700 per second |
| 60,000 active transactions on three nodes with four threads each | None of 207,876 aborted, and their slowest commit took 0.98 s. New transactions waited for up to 6.8 s. The nodes were overloaded, which the guarantees exclude, and the recorder stalled too |
| The same, with a saturated recorder | Commits took up to 3.2 s, and one of 173,327 aborted as settled |

With 10,000 active transactions, three of four runs on shared CPUs kept every bound. In the fourth, the recorder stalled 605 times and a commit took 1.9 s.

### Wrong guesses

- One overload seemed to collapse for a minute as the switches began. A restart in it took 13 s, so its CPU was probably starved. It did not recur on reserved CPUs.
- A clone seemed to exit after its takeover. The scenario had resumed the original before the takeover, and now waits for it.
- Full disks seemed to refuse deletes. That is documented while a snapshot is open, so the scenario now repeats a delete after that refusal only.
- The purge by closed timestamps keeps a tenth as many outcomes as its predecessor, which looked like a stall. A partition now becomes silent later, so fewer commits need a copy.

### Not checked

- The 1 s bound for 60,000 active transactions on one node that has spare capacity.
- Power loss, network cuts and skewed clocks. A killed process loses no unsynced writes.
- Goodput, the time of a busy-key refusal, and data larger than memory.

## Check of b8e1754, on five machines

### Problem

The check of cff9ea1, below, had no power loss, network cut, slow disk or clock skew. It also preceded parts of the
new replication path, such as the early promotion of a returning replica.

### Method

The recorder and checker are those of that check. Four servers with 3 cores ran two clusters with default settings,
so each fault hit both: one of three nodes at 1,000 requests per second, and one of four nodes at 500. Each began
with 12 partitions. A fifth machine recorded and checked. Throughout, the recorder requested a switch every 250 ms, a drain
every 7 s, a split every 10 s and, on four nodes, a replica move every 6 s. A power loss drops unsynced writes.
The servers' processors were 50 to 90% busy, in part with the machines' network tunnels. Each run was made once.

| Run | Faults |
|---|---|
| Power, 372 s | 17 power losses of one node and 8 of all. Of these, four hit a catch-up after 60 s of absence, from up to 57 MiB of retained files per node: the receiver, a sender, and twice all. Three hit the rebuild of a wiped node in the same way. The receiver's link was limited, and on three nodes the metrics show a transfer in progress at each of these but the first, which came just after the start |
| Network, 290 s | Six cuts: two-way, outgoing, incoming, of one pair, two against two, and of all. Six pauses of 0.5 to 8 s. A disk at 20 operations/s, twice, the second time until a power loss of all. 50 ms of delay on one node. Server clocks at +2 h, −2 h and +10 s, with a power loss of all, and a restart with a clock that had gone back 2 h |
| Return, 225 s | Eight power losses of one node, three cuts and a pause, mostly as another node returned. A slow disk during a cut. Five power losses of all within 7 s, during their starts |
| Promotion, 147 s | Five power losses of one node, two of them within 2 s after another served again. Four of all, a few seconds apart. A start of over 6 s was ended with a stack dump and repeated |

### Results

| Run | Attempts | Commits | Unknown at first | Status answers | Switches | Drains | Splits | Moves | Wrong answers |
|---|---|---|---|---|---|---|---|---|---|
| Power | 714,069 | 674,288 | 12,823 | 54,638 | 2,430 | 53 | 65 | 43 | 0 |
| Network | 586,456 | 551,764 | 9,952 | 44,727 | 1,767 | 56 | 41 | 42 | 0 |
| Return | 381,391 | 344,464 | 8,433 | 31,705 | 1,259 | 15 | 23 | 17 | 0 |
| Promotion | 252,170 | 228,369 | 5,495 | 20,607 | 794 | 10 | 20 | 7 | 0 |

In 211 starts, no node refused its data directory, logged an error or exited by itself. Every partition resumed
without an operator. The three-node cluster's catch-up needed no snapshot, despite its four power losses. Before the
first fault of each run, all 285 idle transactions committed, and no partition refused writes for over 0.18 s.
Six histories have a snapshot that orders two commits against real time. In the example that the checker prints for each, both
happened while it was being opened, which the guarantees allow.

### Findings

| Finding | Evidence | State |
|---|---|---|
| A node's start waits for a paced compaction | Most starts took under 4 s, but some took 6 to 15.4 s. After a power loss of all, every partition waited 18 s for one such node. All nine stack dumps have a running compaction, and in six `pebble.Open` is waiting for it in `scanObsoleteFiles`. On fewer than eight cores `pacedFileSystem` slows it. After a crash the next start waits again | Open at b8e1754 |
| A voter's failure right after another's return can stop partitions until it is back | A failure about 0.6 s after the returning node served stopped 6 of 12 key ranges for up to 11 s. A one-way cut 0.5 s after a pause stopped one for 8 s. Failures about 1 s after a return cost at most 1.3 s | The guarantees allow it before the promotion. Whether a promotion was due was not established. [Five causes of a late one](second-failure.md) have been fixed since |

Alternating failures with no time for a start between them stopped partitions for up to 31 s, until all voters were running, as documented.
The stack dumps prolonged such outages of the four-node cluster to 48 s.

### Wrong guesses

- The first slow start was on a node whose disk had just been slow, so a long log seemed to be the cause. Other nodes then had it too, and their logs had only three or four segments.
- The Return run took an answer from `/metrics` as the end of a start, but a node answers before it is ready. Its faults therefore came earlier than intended, and the Promotion run was added.

### Not checked

- That commits resume when a voter fails while a promoted replica still has a long backlog. The outcomes were checked, but that timing was not achieved without a second fault.
- Torn 4 KiB blocks, a skewed client clock, skew beyond the retention, TLS, and retained files beyond their disk budget.
- Commits after b8e1754.

## Check of cff9ea1, on one machine

### Problem

`verify` and the simulator were written by the authors of the code, so they test the failures that those authors thought of. A model that wrote none of it listed the promises of the requirements and the manual, and checked them from the outside, on real processes.

### Promises and their checks

| Promise | Check |
|---|---|
| An acknowledged commit survives (P1), also from a deposed leader (P4) | Each key's versions form one chain that ends in the final state. That state is read three times, after transferring all leaders to each voter in turn |
| One outcome, on all partitions; an abort has no effects; a definite status (P2) | All results, status answers and gateway rollbacks agree. Sums of `Add`s equal the committed ones |
| Strict serializability, with ranges and deletes (P3) | No cycle of dependencies and real time. A scan returns exactly the rows of the last writer of its set |
| Snapshots include all earlier commits and no later ones | Counters within their bounds, and a balance sum of 0 |
| Idle transactions survive planned switches, and refusals last at most 2 s (P5) | Idle transactions without rebuild, and a probe per partition every 100 ms |
| A request beyond a limit has no effect | An oversized key, value or commit, or an overflow, beside valid writes |
| Identity, `cluster init`, clones, addresses, full disks, upgrade | The manual's procedure and its stated messages, and the checks above |
| An accepted loss is confined and reported | No loss outside the reported ranges, every half payment listed, and no `aborted` for an acknowledged commit |
| A restore is one instant, excludes writers and answers `expired` | The restored rows against the original's history |

Not checked: the sizes and latencies of P6 and P7 (the largest transaction wrote 4.4 MiB), thousands of clients (P8), power loss, network cuts, skewed clocks, TLS, and the limits on connections and memory. After a loss during splits, only the recovery and the later history were checked.

### Method

The recorder shares no code with `internal/history`. It sends about 300 requests per second through the Go client and the gateways, and shortens some deadlines to get unknown outcomes. It also switches leaders, drains, splits and moves replicas. The checker rejected all 23 doctored histories; its checks of a loss and of a restore have no such test.

28 scenarios run on one to six nodes:

- **Failures:** SIGTERM, kills of one, two or all nodes, pauses, and absences of 10 to 60 s.
- **Disks:** one wiped or rolled back, successive wipes, wiped majorities that are put back, missing files, a corrupt log and full disks.
- **Recovery:** a node that never returns, and accepted losses. One replica is stopped first, so that a wrong decision really loses commits.
- **Mistakes:** clones, nodes of an earlier cluster, missing flags, and repeated or concurrent `cluster init`.
- **Changes:** new and exchanged addresses, growth from one node, upgrades from 2b5ac65 with clients of both builds, and interrupted restores.

The machine was shared, with a load of 45 to 220 on 32 cores, so no latency is reported.

### Results

At cff9ea1, no scenario had a wrong answer: 480,038 attempts, 460,929 commits, 7,470 unknown outcomes and 46,768 status answers. Earlier commits had the first three of these faults.

| Fault | Evidence | State |
|---|---|---|
| A node without its log files, but with its rows, started unmarked | With two such nodes and a lagging third, 576 keys lost acknowledged writes while the cluster reported no problem | It refuses to start since e000983 |
| `partition recover --accept-loss` ran while an undeclared node was down, and read stale replicas for its report | 73 to 88 half-applied payments were in no report, in 4 of 4 runs | The command refuses, and names the node, since b813e72 |
| The gateway of an earlier cluster's node answered for that cluster | An old row, `aborted` for a commit, and a commit into the wrong cluster | A caller can send the identity since 0e70160. The guarantees list the case without it |
| A leader transfer to a node that is just restarting takes several terms, and aborts the partition's idle transactions retryably | 6 of 11 rolling restarts with transfers, and 0 of 2 without | A third voter deposed the new leader. Fixed by d6a62fb; see [disruptive-candidates.md](disruptive-candidates.md) |

### Wrong guesses

- A restored cluster seemed never to answer a status query for a partition that it lacks. It answers `expired` after about 3 s, and the checker's queries had shared one deadline.
- `partition recover` seemed to resume partitions without one of their voters. It had resumed only those whose voters all answered, but reading that path led to the incomplete report.
- The first replica moves took 3 ms, because the recorder did not wait for their completion.

## Check of 2526d38

An independent check of commit 2526d38, by a model that wrote neither the product nor its
tests. No record contains a lost commit, a stale read, a lost lock or a transaction that is not
serializable. Three findings about delays (7 to 9) were open then;
[client.md](client.md) has the fix of 8 and 9.

### Method

The recorder and its checker are not in the repository, and share no code with
`internal/history`. They use the Go client, the gateway (a random node for each call) and the
command line. The workers ran on 6 partitions, before splits:

- 30 to 200 long transactions, seven eighths of them without rebuild. Each writes up to about 200 KB to
  one or two partitions and idles for 1 to 25 s, so that it is copied ahead of a switch. After
  idling it overwrites or deletes rows, takes shared or range locks, or reads its writes. A few grow
  beyond 256 KiB. A sixth roll back, and an older transaction takes the locks of a tenth.
- Younger transactions that try to take those locks and commit, and a reader that scans the rows
  after each long transaction and measures how long the locks remained.
- Transactions on 48 hot keys, payments by `Add`, `Get`, snapshots that are read after up to
  2.5 s, a single-row write per partition, and clients that close with an open transaction.

Every write transaction increments ledger rows of its own, so a repeated commit leaves a 2.
Of the short commits, a tenth had a deadline below 8 ms, and a sixth of the gateway's were
sent twice. At the end the recorder queried the outcomes, and scanned all rows three times, after
moving each leader to another replica.

The checker rejected 16 of 16 corruptions, both of a local record and of F's: a repeated and a partial
commit, effects of an abort, a wrong status, a lost last write, a lost update, a dirty read, a stale
`Get`, a `Get` that goes back in time, write skew, a stale copy, a lost lock, and a snapshot that
is stale, includes a later commit, or has a wrong timestamp or total. It also rejected 25 s of each of
two defective builds: one keeps a background copy after a change, and one exports no read locks.

Runs A to G used servers with 2 cores and default settings, five in E and otherwise three, and a
client machine with 4 cores. The machines' network tunnels use the same cores. Each run was made once.

| Run | Faults |
|---|---|
| A, 175 s | Drains and splits. Three power losses of followers, each followed by a transfer to the restarted node or another. At second 64 the script restarted a node before its port was free, so that node stayed down for 74 s, and a pause, a cut and two power losses each removed the majority. Then power loss of all |
| B, 200 s | Two partitions of 300 MB, and 1.4 switches a second on each. An empty disk behind a link of 300 Mbit/s. Another empty disk, with power loss of a voter during its catch-up |
| C, 125 s | What A missed. A follower is wiped, paused or cut off, and then receives all leaders. Drains and undrains, each followed at once by a kill and power loss, once of all nodes |
| D, 125 s | Server clocks at +10 s, −12 h and +48 h, the client's at −1 h, and their correction. Switches, drains, splits and a pause |
| E, 255 s | Two partitions of 50 MB, and `verify --endpoints` beside the recorder. Drains, splits and SIGTERM. Power loss of one node and of all. One node cut from its peers both ways, outgoing and incoming, or paused, for 7 s. A disk at 50 operations/s. A disk from 118 s earlier, and an empty one. Two nodes cut from three. All disks at 200 operations/s, then power loss of all |
| F, 70 s | 2,000 Go clients, shared by about 290 workers, and frequent switches. Two kills, a power loss, and a pause that ends in a kill |
| G, 90 s | Frequent switches only, with 20,606 rollbacks. Added to explain finding 8 |
| Local, 6 runs of 40 to 100 s | At 2ce80c5 and 6f2d444. Follower faults, kills, pauses, SIGTERM, 13 replica moves, kills after drains, and 11 faults aimed at a switch |

### Counts

| Run | Committed writes | Aborted | Unknown at first | Switches | Snapshots | Long transactions that survived | Wrong answers |
|---|---|---|---|---|---|---|---|
| A | 65,844 | 3,038 | 4,188 | 99 | 1,934 | 2,283 of 2,283 | 0 |
| B | 57,404 | 1,896 | 3,058 | 1,695 | 2,278 | 1,051 of 1,051 | 0 |
| C | 52,323 | 2,217 | 3,185 | 63 | 1,524 | 1,927 of 1,927 | 0 |
| D | 45,896 | 1,431 | 2,964 | 440 | 1,506 | 486 of 527 | 0 |
| E | 91,877 | 4,901 | 5,829 | 1,011 | 2,440 | 942 of 942 | 0 |
| F | 19,456 | 2,706 | 1,329 | 308 | 435 | 431 of 431 | 0 |
| G | 17,893 | 303 | 589 | 784 | 1,052 | 284 of 284 | 0 |
| Local | 298,861 | 7,761 | 12,751 | 1,425 | | | 0 |

Switches are the recorder's successful transfer commands. Survival counts the transactions without
rebuild that were meant to commit, and were not open during a fault that could hit a leader or its
repair. In A and C that includes those open during the faults of followers. D's 41 aborts were lock
conflicts: ages come from clocks, so the skew made a later transaction the older one.
`verify` passed E with 34,956 commits. Apart from the port conflict, no server exited by itself.

### Result per promise

| Promise | Evidence | Result |
|---|---|---|
| P1: an acknowledged commit is durable | Its ledger rows and last values are in all final scans | Held |
| P2: exactly once, atomic, with a definite status | Ledger rows are all 1 or all absent, balances match, and all answers agree, also for resent commits and for reruns by `Run` | Held |
| P3: strict serializability, linearizable `Get` | No cycle among dependencies and real-time order. No read of an uncommitted value | Held |
| P4: a deposed leader acknowledges no write | The same, while clients reached the isolated leaders | Held |
| P5: open transactions survive planned changes | See the counts. Over four fifths had changed after idling, and committed exactly their last writes. None of 17,465 younger transactions committed under their locks, and none that lost its locks to an older one committed | Held |
| The same, if the target or the third voter fails | Locally 2,449 of 2,449, across nine faults during the command. One more paused a target after the switch had ended, which was a failover | Held |
| P5: new transactions wait at most 2 s | Slowest single-row write: 0.54 s under planned changes, and 0.74 s with one failed replica of three | Held |
| P6 | `bench storm --probe-delay 50ms`, six servers and 150 partitions, three runs: 60,000 of 60,000 survived drains of 0.81, 0.45 and 0.66 s. Slowest commit 417, 157 and 255 ms. Unmoved partitions paused for at most 84 ms | Held |
| P7 | `bench large-txn`, three runs: 500 MB committed at 16 to 19 MB/s, across switches that paused for at most 20, 47 and 39 ms | Held; see finding 7 |
| P8 | P1 to P5 in F, and in all runs while both partitions switch | Held |
| A drain lasts across restarts | C: two drains and two undrains were in force after power loss. Locally 20 of 20 after one or two kills | Held |
| An old or empty disk catches up | No wrong answer in B, C and E. B had three voters again 37 s and 40 s after the restarts, under load | Held |
| Snapshots are consistent and current, and exclude later commits | Right totals and whole transactions. Rows and timestamps agree with real time, also in D. No snapshot failed | Held |
| Abandoned locks expire | After at most 12.7 s under frequent switches, and 15.6 s in F. The documented 10 s exclude the time of the switches, which was not measured | Plausible |
| A rollback releases the locks | In G all did within 2 s | Mostly; findings 6, 8 and 9 |

### Findings of this check

6. **A rollback was lost after a split or a replica move.** At 6f2d444 its locks stayed for 9.3 to
   9.8 s in 6 of 6 tries: put a key in `handoffdb txn`, split at that key or move the leader's replica,
   roll back, and time a `put`. Fixed by 2526d38, where the same steps take 30 to 55 ms.
7. **Small commits beside a large transaction can take seconds on two cores.** The slowest took 6.8 s in
   the second write of `bench large-txn`, on the cluster that had run the three storms. On two new
   clusters of three servers it took 2.2 s, in the read phase, and 0.23 s. No payment failed, and
   neither long delay was in a phase with a switch. The cause is unknown, and may be the machines.
8. **One gateway `Rollback` left its locks until the timeout.** In E it answered `aborted`, 3 s after a
   one-way cut had healed and during a planned switch of one of its two partitions. A reader then waited
   19 s. `docs/gateway.md` says that it releases the locks. G did not reproduce it in 10,253 gateway
   rollbacks across 784 switches, so the cut is the more likely cause. In F, two rollbacks of the Go
   client that coincided with a kill or pause left their locks for 11 and 14 s.
9. **A first statement that times out without a majority can leave its lock.** Six readers in A and B
   waited 5 to 10 s for rows whose writer had committed. Each time, another transaction's first statement
   on one of those rows had timed out as the majority was lost, 10 to 12 s before the reader continued.
   The inferred cause is that the client repeats a rollback only where a statement was answered.
   `docs/guarantees.md` says that it repeats it "if a statement timed out".

### Findings of earlier checks

The checks of 74ef62e, 4c6c1bf, b8a21a2 and d874c66 found no lost commit either.

| | Finding | Fixed by |
|---|---|---|
| 1 | Every new term cancelled a learner's snapshot | a939a3b |
| 2 | A partition lost its contexts in a planned switch | b8a21a2; see `simulator.md` |
| 3 | A snapshot included a commit that began after `OpenSnapshot` had returned, for as long as the clocks differed | 8a8b05d; see `snapshots.md` |
| 4 | A 300 MB partition under frequent switches was copied six times, and kept two voters until the load ended | 8243369; see `learner-catch-up.md` |
| 5 | A former leader reported its successor's context as lost, and locks outlasted an outage by over 10 s | 87cb4ce, and in part 99c2abd; see `commit-protocol.md` |

### Tests that were changed instead of the product

| Change | Verdict | Limit in `docs/guarantees.md` |
|---|---|---|
| The simulator does not duplicate a one-shot commit on one partition | Justified. TCP does not duplicate, and the client reports no effects only if it sent one copy. Resends are still simulated, and the gateway does not rely on it | Added: no replaying proxy |
| A simulated clock jump lasts at most a quarter of the retention | Justified for data, but it excludes a real loss of availability, which outlasts the correction. Jumps between a quarter and a whole retention are untested | Added |
| Seeds with a small buffer have at most four partitions | Justified. The real buffer is 4 GiB per node. The product still does not reject a transaction that can never fit | Added |
| A reader may serialize after its read has returned | Justified. The instant still lies within the transaction, the value must have been committed when the read returned, and a test keeps the neighboring cycle invalid | Added: a rebuild compares values |
| A failed condition is judged by the whole commit call | Justified. It must still have been false at some instant during the transaction | Added |

With a short retention, the simulator takes an expired outcome from the replicas. That does
not check the answer to the client, but `expired` promises nothing.

Those verdicts date from b8a21a2. Before d874c66, 642065d made the growth tests restart the founder
with `--join` before the cluster grows, and made the simulator wait for the growth before it
replaces nodes. That is justified: it follows a product change that `docs/operations.md` states.
The simulator damages no disk while a partition has one voter, which is a documented limit too.

### Not checked

- Production scale, and thousands of requests in flight at once.
- Expiry of outcomes, and clocks that stay wrong for long or are behind by more than the retention.
- Corrupt logs, failed syncs, full disks, torn writes and overload.
- Growth, decommission and `--trust-disk`. The check of d874c66 covered growth on one machine.
- Conditions and floors, except through `verify`.
- Power loss or a cut aimed at a switch. Which transactions had a background copy was not recorded.
- The number of snapshots that a learner needed, and the archive's size limit.
- Invalid tokens, TLS, backups and upgrades.
- Changes to tests since b8a21a2, other than those above.
