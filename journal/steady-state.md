# Replication without Step and Ready, and in frames

## Problem

A partition of a real node sees a few payments a second, so each payment pays for a whole round of Raft. In a profile of three saturated
one-core nodes with 1,500 partitions, the library's `Step`, `Ready` and `HasReady` took 18% of the CPU time, and 10% with 150. Each message
also cost several allocations, two locks and a callback of the loop.

Figures are µs of server CPU per payment, from alternating runs of 7 or 8 s with verified balances. The machine was heavily shared: the same build
varied by 20% between minutes, so only the figures of one row compare. Unless a row says otherwise, the command was
`handoffdb bench payments --server-cores 1 --hot-payee-rate 20 --partitions N`, on five CPUs.

## The library only votes

| Option | Verdict |
|---|---|
| Five new methods in the library | It needs a fork, which breaks `go install` |
| Discard the `RawNode` in the steady state, and rebuild it for anything unusual | The public API cannot rebuild a leader. Appends would also have two implementations |
| Write all of Raft | Voting is not on the hot path, and is the part with Spin models and mixed-version risks |
| **Handle appends, commits and heartbeats here, and build a `RawNode` for each vote request or campaign** | Chosen. Voting needs only the term, the vote, the leader, the members and the last entry |

Entries became plain values, and all groups share a few pooled outputs.

How it was checked:

- A first version kept the order of the library's tasks. Of 99 simulator traces, 92 were then identical to those of the library, after omitting zero
  fields from its messages. The first differences of the other seven were in the order or the microsecond of messages, or in the numbers of confirmation rounds.
- `TestGroupMatchesLibrary` gives both the same 5,000 random inputs per seed, with delayed syncs, restarts, snapshots and joint quorums. Seed 1383 found
  that the sync of one snapshot ended the wait for a second. After that fix, 3,000 seeds passed.
- That test found each of 11 planted bugs within 30 seeds. The simulator finds five planted ones within 600 seeds. **It missed a sixth in 10,000 seeds:**
  counting an acknowledgement of an earlier term. Only the comparison covers that.

A follower now applies before it answers an empty append, so that answer reports the new applied index.

## Frames

Appends, heartbeats and their answers to one node are records of one `raft_frame`. The receiver queues one callback per loop. Only the data of an append is
allocated: it is copied, because one entry of a quiet partition would otherwise keep a whole frame alive. Rejections, changes of members, appends over
32 KiB and messages with a history or a list of nodes keep the earlier envelope, as do all messages before format version 4.

The simulator shows its filters the single messages, and delivers the frame whole unless one is blocked. It fails a frame before the activation, which the random seeds did not reach and `TestFormatVersionRisesOnlyWithAllMembers` does.

**A mistake.** The outbox first kept each node's sender. That bypassed the gate that silences a node, which acts in `GetSender`.

## Each change's own gain

| Change | Partitions | Before | After |
|---|--:|---|---|
| The library only votes | 150 | 164, 170, 186 | 152, 154, 158 |
| | 1,500 | 293, 317 at 11% steal, 363 | 247, 327 at 14% steal, 267 |
| Frames | 1,500 | 210, 217, 214 | 197, 177, 193 |
| Records encoded at once, and reused buffers | 1,500 | 182, 203, 221 | 195, 178, 188 |

The last is within the noise.
Replication without its sockets and disk writes is now about 15% of a saturated node with 150 partitions, spread over cache misses in many functions.

With all changes of the same day, also those to rows and sockets, against 702112f with its own driver:

| Layout | 702112f | Now |
|---|---|---|
| 150 partitions | 197, 203, 176 | 141 at 9% steal, 128, 116 |
| 1,500 partitions | 296, 349, 317 | 162, 166 at 7% steal, 163 |
| `--rate 750`, 150 partitions | 1,607, 1,602, 1,521 | 941, 931, 904 |
| A small fleet: `--nodes 12 --partitions 600 --cross-partition 0.8 --accounts 400000`, all on five CPUs | 654, 627, 689 | 387, 400, 417 |

## Fewer packets: three attempts that are not in the product

At 750 payments/s, the kernel has over half of a node's time, and the code of replication 8%. In the small fleet, sockets have 23%.

| Attempt | Layout | Without | With |
|---|---|---|---|
| A lazy second follower, whose appends, syncs and answers wait for other traffic, or for 50 ms | `--rate 750` | 941, 931, 904 | 849, 775, 850 |
| The same, waiting at most 5 ms | | | 940, 879, 933 |
| Every loop flushes at most each 3 ms | Small fleet | 389, 402, 401 | 363, 365, 314 |
| | 3 nodes | 113, 113 | 118, 129 |
| A loop with 8 unapplied proposals waits 0.3 ms per peer beyond two, but not in a switch | Small fleet | 350, 364, 311, 349 | 335, 333, 301, 359 |
| The same from 24 proposals on | Small fleet | 344, 343, 341, 337 | 335, 340, 359, 352 |
| Outcomes wait for the tick, and join no other partition's batch | Small fleet, `--rate 2000` | 1,276, 1,289, 1,282 | 1,220, 1,275, 1,400 |

- The lazy follower (`drafts/lazy-follower.patch`, a prototype for three nodes on d78215ba) had no fallback, so 11% is its upper bound. A delay that keeps the tail
  after a follower's failure gains nothing. With hundreds of peers it would also find no packet to join.
- Paced flushes (`drafts/flush-pacer.patch`) gain 3% where they cost no latency, and write 12% less to the disk. The nodes shared CPUs, which lengthens
  their turns anyway. It deserves a run with a core per node.

## An idle node

`cluster start --partitions 3300`, 25 to 60 s later, in percent of a core. The replicas cause about 15% of it, through the controller's observations and size estimates.
The rest is waking threads, whose cost doubles when the machine is busy. The middle figure is the node with the controller.

| Change | Before | After |
|---|---|---|
| An idle node reads its threads' CPU times each 2 s, not each 0.3 s | 2.4, 3.4, 2.4 and 2.1, 2.8, 2.1 | 2.1, 2.6, 2.0 and 1.9, 2.7, 1.8 |
| Pings aligned with the wall clock, 12 nodes with 600 partitions | 2.5 to 2.8 and 1.9 to 2.3 | 1.6 and 1.3 to 1.5 |
| The same, three nodes | 1.8, 2.2, 1.7 | 1.5, 2.2, 1.5 |

702112f used 1.7, 2.2, 1.7 and 2.3, 3.0, 2.2 in the runs of the first row. The target of 2% is not shown.

The aligned pings entered the product later (io-path.md), when the following test passed with them. At the time, seed 1 of `TestManyClientsKeepGoodputInOverloadAndRecover` had a goodput just below its
limit of 0.85. Six seeds gave 0.85 to 0.88 with the patch and 0.85 to 0.87 without, where seed 4 fails.
