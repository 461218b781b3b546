# Marked replicas

## Problem

Recovery asks the other voters for their logs, and trusts the answers. Kill node 1, commit a
payment, wipe nodes 2 and 3, start all: two empty logs and a stale one confirmed each other, node 1
was elected, and the credit was gone while every node reported ready. A live leader is no evidence
either, since it may have been paused while the two others elected a successor.

## The rule

A replica is marked from its creation without state until it has applied the floor of its recovery.
Recovery ends only if at most one voter is marked and an unmarked one can campaign. A blocked
replica never starts Raft, so it neither votes nor acknowledges, and it keeps asking.

| Option | Result |
|---|---|
| Count replicas without state, with no flag | The model finds a loss: a snapshot can precede the acknowledged entry, and then a second disk is wiped |
| A flag in memory | The same loss after one restart |
| A flag in the engine | Not built. Setting and clearing it each need a flush, twice per partition |
| A flag in every log record (chosen) | Checkpoints repeat it for free, and format 1 ignores the field, so a downgrade works |
| Allow two marked voters of four, which still intersect every quorum | Rejected by reasoning. Raft applies a configuration late, so an entry after the fourth voter's promotion can commit on two of the former three |

A restarted voter used to lower the floor of the others. With two marked replicas that erases the only
trace of the entry, which `model/recovery.pml` shows too. It checks 591,978 states with any number
of restarts and wipes, for three fixed voters and one entry. Membership changes and splits are left
to the simulator.

The mark is cleared by the applied position, not by the log's end. Otherwise a split in the
unapplied part would create an unmarked child whose earlier replica had acknowledged entries.

## Empty replicas that were not wiped

Two kinds would have turned one wiped disk into an outage.

- The target of a move is marked, but as a learner it is not counted, and it is not promoted until
  its mark is cleared. Unmarking learners at once was considered, but a learner of a parent can be
  a voter of its child.
- A child that missed its split is unmarked if the disk has an unmarked ancestor that covers it. A
  snapshot or a removal ends that ancestor, so its descriptor is saved first.

A peer of format 1 cannot say any of this. Its log counts as marked if it ends at index 0 or 1.

## Rolled-back disks

A replica remembers, per peer, a committed index that the peer has reported or acknowledged, and
returns it in recovery replies. A shorter log proves a rollback, and is marked. The leader's
existing test for a new term is no proof: it also fires for a follower that is partway through
the entries of an older term.

The simulator showed a limit. A disk that was rolled back to a time of two voters sees two wiped
nodes as one voter and one learner, and serves. An intact disk would see the same, safely.

## Resuming

| Option | Result |
|---|---|
| Clear the marks and hold an election | Not built. The survivor may be a learner or precede the newest descriptor, and a learner with more applied entries would conflict with the new leader |
| An epoch in the descriptor, and deletion of older replicas | Not built. Every Raft message would need the epoch |
| Jump to a generation, term and index beyond all earlier ones (chosen) | Every other replica is then a follower that needs a snapshot. Raft needs no change |

The source applies its whole log. A follower learns the commit index up to 500 ms late, so dropping
the tail would lose acknowledged commits that have survived. It can revive an entry that a lost
leader had overwritten.

The loss advances the watermark, so earlier transactions without a record are `expired`, also for
format-1 builds. A participant that is still prepared cannot tell whether the client saw a commit or
an abort. Committing its half could pay out a transaction that failed a floor on the lost partition.
Discarding it loses a two-partition transaction as a whole, so it does that, and records `expired`.

The report needs no synchronized clocks. A commit timestamp is at least every prepare timestamp, so
a commit above the survivor's clock is exactly one that it may lack.

The same command replaces `--trust-disk`. A lost node counts as marked. If a majority remains, the
replicas only stop waiting, and nothing is copied. One of two voters is resumed as above, without a loss.

## What the simulator found in the command

- A leader without a quorum still looks healthy to its learners, and to itself while its follower
  waits for the lost node. The plan skipped both.
- A replica that had heard from the lost node kept that log as its floor.
- A child whose split was applied after the command waited for the lost node again.
- The source could be the leaving replica of a move, and be gone before the report read it.
- The watermark refused the repair of the metadata, whose client had a clock 0.5 s behind. The
  metadata partition now gets none.
- A transaction from before a split is not reported if one half resumes empty. No record names the
  keys that it wrote. The next section narrows that limit.

## Gaps in the report

An independent check accepted a loss while an intact node was down. The report read each other partition
from its best answering replica, which was stale, and missed 84 half-applied payments. A loss now needs
every node to answer or to be declared lost.

That is not enough, since a follower applies late, and without a leader not at all. Waiting for a leader
was rejected: a child may get none until its parent has resumed. The report reads the serving leader of
the highest term, or else every replica, and includes the unapplied end of each log.

The simulator's check had exempted every key to the right of an empty half of a split. Options for those:

| Option | Result |
|---|---|
| Record each split in the parent's state | Not built. It gives the split's time, but needs format version 2, so earlier splits would have none |
| Report all transactions of all lower partitions | Hides the relevant ones in a large cluster. It remains for the case that a descriptor was lost |
| Derive the ancestors from the range generations (chosen) | A generation is a depth in the tree of splits, so there are few. Their transactions after the split are reported needlessly |

The check now exempts only a transaction of which no participant has a record or a row. Copying the
records at a split would close that case too, at the price of a split that is no longer instant.

## Empty voters and old snapshots

A node creates every voter that its directory lists, or a partition whose disks are all wiped would
have no replica to give a reason. One of about 2,000 seeds found the price. A leader with an unapplied
split needed the wiped second voter to commit, and its snapshot covered the child's range, which that
node had just given to an empty child. An empty child now gives way to such a snapshot.

## Findings of longer runs

Five of the next 6,000 seeds failed.

- Two had a leader whose pending demotion needed the lost node. It kept appending, so the command's
  check for an unchanged log always failed. A longer log is now accepted.
- One survivor had learnt a parent's new range, but nobody knew the child. The gap gets a new partition.
- One leader dropped its reason at each message of a marked voter whose acknowledgements it ignored.
- One child was split off between two wipes, so both original disks were old copies. That is a limit.

A gateway seed then stopped a partition with one wiped disk. A replica was removed and added again on the
same node, and a delayed acknowledgement of the old one promoted the new, empty one. That was possible
before, and only the mark made it visible. A learner must now have applied the entry that added it.

Two wrong answers took longer to find.

- In one of 8,000 seeds the survivor had a transaction's spill but not its prepare. The next leader logged
  an abort, as after any failover, and `GetStatus` repeated it. Resuming now ends such transactions as lost.
- In one of about 2,000 seeds with clones, a superseded process got a heartbeat whose commit index rested on
  its clone's acknowledgement, and applied another entry at that index. A follower now takes a heartbeat's
  commit index only if its entry there has the leader's term.

## A voter behind a blocked parent

Seed 200527 of `TestMistakeSeeds`, one of 3,000, fails its liveness check at e272cbd. Partition 1 is
blocked by two marked voters. Node 3 has a replica of it from before a split, which holds the range of
the child, partition 4. The child serves on nodes 1 and 2, but node 3 cannot create its replica,
never answers, and stays a voter because the node is healthy. The run stopped at that check,
before the ledger was verified. The check exempts a learner in this position and not a voter,
and it was left so: a leader should demote a voter that answers nothing, or the node should give a reason.
It now gives a reason; see [second-failure.md](second-failure.md).
