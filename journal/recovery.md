# Elections and recovery

## Elections without Raft's timers

etcd's Raft draws election timeouts from `crypto/rand`, and needs every group to tick. Here
followers never tick. The node-pair failure detector decides when a partition is leaderless,
and voters campaign in an order that rotates with the partition ID. Check-quorum is replaced
by dropping pre-votes while the own leader is healthy. That gave a deterministic simulator
and silent idle partitions at once.

Half of Raft's messages only announce or acknowledge the commit index. The leader drops
them, and sends the index with the next entry or after 500 ms. A switch, a split and a
membership change turn that off, since someone is waiting for the follower to apply.

Wrong guess: that rank order would spread a new cluster's leaders. Voters become ready some
milliseconds apart, and six starts gave 3/6/7, 0/11/5, 2/0/14, 5/6/5, 3/6/7 and 0/4/12
leaders per node. A partition's first election now waits 400 ms per rank.

The cost of having no timeouts of last resort is that every way of losing a leader needs an
explicit signal. The simulator found five in which a partition stayed leaderless for good;
`simulator.md` lists them.

## Old and empty disks

The first design gave a wiped node new replica IDs, and detected old disks separately.
One mechanism covers both: after every restart a replica asks all other voters for their
term and last position, votes for itself in the highest term, and treats the newest log as a
floor for its votes. Replica IDs are then just node IDs.

Raft never lowers a follower's match index, and a heartbeat would make a rolled-back follower
commit the wrong entries. Three ways to reset it were considered:

- Removing and adding the member locally in one change. The library makes that a joint
  change, which keeps the progress.
- Letting the follower raise the term. That aborts open transactions.
- A planned switch of the leader to its own next term (chosen). It reuses the handoff.

The price is availability: a replica that restarts while another voter is down waits for it.
The leader demotes a voter after 5 s so that this window is short. A shorter delay would widen
the opposite window, in which a returning node is still a learner when a second one fails.
`--trust-disk` skips the check for an operator who knows that the disk is current and that the
missing voter will not return. With it, `verify` fails as soon as it rolls a disk back.
`partition recover` has since replaced it; see `marked-replicas.md`.

Demotion was the source of most simulator findings. With two voters, an entry committed by
the leader and the departing voter is on one voter only, so the leader ignores that voter's
acknowledgements while the demotion is pending. `early-promotion.md` has the present rule for promotion.

## A sole voter's old disk

Once a one-node cluster can grow, its founder can return with an empty disk, compute the founding
descriptor, and find no voter to ask. No protocol can tell that from a first start. A random token
per founding would make the others refuse that node, but clients would still reach it, and a
restored copy would pass. It was not built.

The first version (`db5fca2`) let a sole voter wait 0.6 s for a ping, or 3 s for gossip, and
discard its replica if a newer descriptor arrived later. A founder that was cut off for longer
acknowledged commits and then lost them, in a partition with three replicas. No timeout can fix that.

Only the command line outlasts a disk. A sole voter therefore adds a replica only on a node in its
`--join`, and its recovery asks all of those nodes, without a timeout. The price is one restart of
the founder. A one-node cluster without `--join` starts at once, as before.

## Snapshots across leader changes

A snapshot belonged to its sender's term. With a switch every 10, 200 or 500 ms, a simulated
learner that needed 2 s was still a learner after 60 s. Four things had to change:

- The former leader completes the transfer, and the receiver installs it in the name of the current
  leader. Resuming from the new leader was not built: its state is at another index.
- The receiver sends notices to all replicas. They suppress a second offer, and make followers keep
  four times the log too. Without the latter, the 10 ms case still never finished.
- A leader that missed the acknowledgement probes at the follower's applied index. Raft would send
  another snapshot.
- A new leader first contacted a learner after two ticks, and promoted it on a tick. Both now follow
  the event.

`TestWipedNodeBecomesVoterWhileLeadersSwitch`, with a switch every 200 ms and 200 payments/s, on a
shared machine with a load average of about 45. Time from the restart until all partitions have three voters:

| `-move-megabytes` | Before | After |
|---|---|---|
| 4 (the test now uses at least 30) | 2.5 s | 0.16 s |
| 300 | Not within the test's 390 s | 3.9, 3.6 and 3.6 s |

In 4,000 seeds, 105 of 8,804 snapshots were completed by a former leader.
