# The last write of the log

## Problem

A power loss dropped the unsynced trailer, so [damage to the last group](bugs/damaged-last-log-group-loses-commit.md) passed as a
torn write for up to a second. The node dropped it silently. If the commit's other voter was lost too, the partition went on without
the commit, and `partition recover` reported no loss.

## Decision

- The writer syncs the trailer after 10 ms without a write. On a busy log, the next group is the proof.
- A start logs a tail that it drops. If the tail has a remnant of a group, the node saves that fact before it overwrites the tail, and each
  replica reports it until it has caught up.
- Such a voter counts as lost only beside a marked or absent voter that has not recovered. A finished recovery has synced its count on
  all voters, so what the marked one has forgotten is in no last write.

The price is a false alarm when a power loss tears a write on one node and destroys the disk of another. The operator must then accept a
loss that has probably not happened.

| Option | Verdict |
|---|---|
| Acknowledge after a second sync | Measured below. It would expose all damage that spares the trailer, for 1.6 to 2.1 times the syncs |
| Sync the trailer on the timer's goroutine | Rejected. The kernel reports a failed write to one sync of a descriptor, which might then not be the writer's |
| Two dropped tails are a loss | Rejected. A plain power loss would need an operator |
| A missing trailer counts as a dropped tail | Only logged. Every `kill -9` during a sync leaves that state |

**Wrong guess.** The first rule let a voter with a dropped tail lower its floor like a marked one. Spin found a loss: its floor came from a marked
voter that had acknowledged the entry and was wiped again, so the flag was cleared without the entry. Such a voter now keeps its floor.

## Cost

`bench payments --accounts 50000 --duration 6s --rate R`, with three nodes and the client on four CPUs of a shared machine, and one ext4 disk.
The builds alternated, and each cell has three runs in order. Syncs are those of all three logs, with the load phase. CPU is that of the nodes.
The first build omits the timer. The third also replaces `WriteAt` in `writeTrailer` by `writeDurably`. All runs verified their balances.

| Payments/s | Build | Syncs per payment | CPU ms per payment | p50 ms | p99 ms | Steal % |
|---|---|---|---|---|---|---|
| 50 | No trailer sync | 5.27 / 5.51 / 5.21 | 3.48 / 3.88 / 6.91 | 2.0 / 2.1 / 4.4 | 4 / 4 / 11 | 0.1 / 0.4 / 9.4 |
| 50 | Idle sync | 7.48 / 7.59 / 7.59 | 4.27 / 6.75 / 7.47 | 1.9 / 3.0 / 3.1 | 3 / 10 / 9 | 0.2 / 8.6 / 8.6 |
| 50 | Second sync | 10.5 / 10.6 / 11.2 | 3.81 / 8.04 / 5.99 | 2.2 / 5.3 / 3.0 | 3 / 13 / 5 | 0.1 / 8.9 / 1.1 |
| 1000 | No trailer sync | 2.66 / 2.41 / 2.3 | 1.36 / 1.37 / 1.57 | 1.8 / 2.2 / 2.8 | 4 / 9 / 8 | 0.1 / 2.4 / 9.3 |
| 1000 | Idle sync | 2.57 / 2.5 / 2.63 | 1.38 / 1.42 / 1.3 | 1.8 / 2.1 / 1.7 | 4 / 6 / 6 | 0.3 / 3.5 / 2.8 |
| 1000 | Second sync | 4.59 / 4.57 / 4.89 | 1.43 / 1.49 / 1.41 | 2.2 / 2.4 / 2.0 | 43 / 9 / 4 | 0.5 / 3.1 / 0.4 |
| Saturated: 17542 / 18009 / 22014 | No trailer sync | 0.099 / 0.095 / 0.098 | 0.137 / 0.133 / 0.104 | 21.4 / 20.2 / 16.7 | 207 / 195 / 130 | 0.0 / 2.2 / 0.1 |
| Saturated: 17637 / 16489 / 32683 | Idle sync | 0.096 / 0.095 / 0.076 | 0.134 / 0.144 / 0.075 | 20.4 / 21.9 / 13.7 | 188 / 192 / 47 | 0.3 / 2.4 / 0.1 |
| Saturated: 14962 / 18880 / 26570 | Second sync | 0.163 / 0.171 / 0.158 | 0.154 / 0.122 / 0.088 | 24.5 / 19.9 / 14.6 | 221 / 184 / 111 | 2.2 / 0.8 / 0.1 |

Runs above 5% steal are disturbed. The idle sync adds about 2.2 syncs per payment at 50 payments/s, and cannot exceed 100 a second per
node. The one undisturbed pair at that rate had 23% more CPU, or 0.013 cores per node. At 1,000 payments/s and at saturation, its cost is below the noise.

## What leaves no evidence

Take a crash between a sync and the next durable write, after which the disk returns that group damaged. A crash during the sync can leave
the same bytes, and then nothing was acknowledged. If that happens on every voter that had the entry, only the client knows which it was. Damage that erases a
group together with its trailer likewise leaves the log of an earlier crash, until the marker covers it.

## Replicas that the dropped write created

The first version flagged only the replicas that existed at the start. If the dropped write held both the commit index of a split and an entry
of the child, the node had no replica of the child to flag. Beside a lost voter, the parent reported a loss, and the child served without the commit.

The flag now takes each path that `HasLostData` takes from an ancestor to a child:

| The child on this node | Source of its flag |
|---|---|
| Has no replica, or an empty one | The ancestor's replica, through `IntactRanges` |
| The same, after a snapshot or removal of the ancestor | The saved range, under a second key that older builds ignore |
| Comes from a split at or below the parent's floor | The parent, which keeps its own flag until the child's is durable |
| Is in the engine but not in the log | The replica that precedes it |

Treating such a child as an empty disk would have needed no new key. It was rejected, since one torn write beside it would then need an operator.

**Wrong guess.** A slow, busy disk did not show the bug in 50 seeds: in the trace that was read, the split and the entry were two syncs apart. The
scenario now delays the messages and stalls the disk. It also showed that damage to a write that a peer knows to be acknowledged marks the
replica, so a torn write on another node then reports a loss. That is the false alarm above, and needs a damaged disk.

## Tests

- `model/recovery.pml` with `DROPPED_TAILS` has 1.7 million states, and 2.5 million with torn writes on all nodes. Each has a planted bug. Both at once,
  with wipes of any node, exceeded 3 GB.
- `TestDroppedTailSeeds` passed 500 seeds, and found its planted bug within five.
- `TestDroppedSplitSeeds` passed 500 seeds, and found its two planted bugs, each half of the former behavior, within two. The model has no splits.
- `TestDamagedLastWriteLosesNoCommit` runs real processes. `TestDamageBeforeTrailerSyncIsReported` flips a bit in each byte of the last group.
