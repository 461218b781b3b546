# Placement

## What needs agreement

The first design kept descriptors in the metadata group. They are replicated state of each
partition already, and gossip spreads them, so the group keeps two rows only: the membership
with the format version, and the last partition ID. Both are updated by compare-and-swap and
are absent until the first update, which derives them from the founding directory. Nobody has
to initialize a cluster.

The controller is a client with no durable state. Timers (how long a node has been silent, how
long an imbalance has lasted) live in its memory, and a new controller only waits again. "This
leader was chosen by request" had to survive a change of controller without a metadata write,
so the node that a `TransferLeader` names remembers the time and reports it. The controller's
own transfers get the same cooldown, which is a second guard against oscillation.

## Founding

Copysets are built greedily (other zone, fewest copysets, not yet a peer), five per node.
Partitions go to the copyset that keeps replica and leader counts most even.

| Variant, 600 nodes and 30,000 partitions | Peers | Replicas | Leaders |
|---|---|---|---|
| Ties broken by copyset order | 2 | 150 | 50 |
| The copyset's own partition count added to the cost | 10 | 149 to 151 | 49 to 51 |

The first variant passed the first test, which bounded peers only from above: it used just the
first 200 copysets, which are disjoint. With four zones the greedy choice ends less evenly:
142 to 156 replicas and 8 to 12 peers at 1,000 nodes. Five copysets per node were not compared
with other counts on running clusters.

## Balancing

A balancing action must reduce the sum of squared loads by a margin. To decide that an imbalance
"has lasted a minute", I first planned to time each node's deviation from the mean, with a
hysteresis band. I dropped that before building it: 16 leaders on 3 nodes never leave the band,
so the timer would already be expired when a real imbalance arrived. The tracker instead times
how long the planner has kept proposing actions from or to a node.

Preferring the fewest new peers above all else overshot: a fourth node took 8 of one node's 17
replicas, and 3 further moves refilled that node, 15 moves where 12 do. A new peer now counts as
one margin of replicas. Results of the planner on a model, three zones, 50 partitions per node:

| Change | Moves | Rounds | Replicas | Peers |
|---|---|---|---|---|
| 60 nodes, 3 added | 415 | 34 | 135 to 150 | 9 to 13 |
| 30 nodes doubled | 2,166 | 23 | 70 to 79 | 6 to 14 |
| 3 nodes grown to 12 | 331 | 18 | 36 to 40 | 4 to 8 |
| 60 nodes, 1 dead | 194 | 8 | 149 to 169 | 9 to 12 |
| 60 nodes, 1 dead and 1 added | 150 | 38 | 149 to 151 | 9 to 10 |

Nothing merges thin copysets later, so years of changes could leave most nodes at the limit of 14.

## Split keys

A binary search over the engine's size estimates, one key byte at a time, reads no rows. With
100 KB values and a 2 MiB limit it chose keys outside the large rows, because Pebble spreads a
table's blob bytes evenly over its data blocks. The error is about one table, so a partition of up
to 128 MiB is now read instead. Share of the 100 KB rows before the key, with 20 small rows each,
written in order and at random (the target is 0.33 to 0.5):

| Partition | Estimates | Reading the rows |
|---|---|---|
| 3 MB | 0, 0 | 0.33, 0.33 |
| 16 MB | 0.50, 0.50 | 0.44, 0.44 |
| 64 MB | 0.31, 0.47 | 0.47, 0.47 |
| 256 MB and 1 GB | 0.39, 0.39 | Not used |

Exact sizes can divide a single block, whose estimate both halves then inherit. To keep that from
splitting down to single rows, a partition below half of its estimate is not split.

## Growing from one or two nodes

Adding a replica is a move without a source. A sole voter gets none until three nodes are
available, because two voters stop when either fails. `recovery.md` covers the founder's old disk.

Two fifths of the placement seeds now start with one or two nodes. They found three stalls, all in
moves of partitions with fewer than three replicas, which had always been allowed:

- A sole voter's move never ended if its destination was decommissioned, since a drained node
  cannot lead.
- The last of two voters restarted before it had logged the commit of the other's removal, and
  waited for a vote from the deleted replica (1 of 2,500 seeds).
- A move made a removed node with a wiped disk one of two voters (1 of 2,500).

Such a partition now moves no voter. A one-node cluster thus cannot change machines by a join and a
decommission, and only a founder is ever a sole voter.

## Idle cost

The first controller observed every second, and each observation estimated every leader's size.
Three idle nodes with 1,000 partitions used 3.5 to 3.8% of a core each. Caching sizes, together
with observing a quiet cluster every 10 s, gave 1.3 to 1.4% in a side-by-side run of 30 s. The
two changes were not measured separately; size estimates were 52% of the profile before.

## Gossip at scale

These were changed by calculation before the first large run, so there is no "before" figure:

- Neighbours at distances 1, 8, 64 and 512 were 8 extra ping peers at 600 nodes. Distances 1 and
  the square root are 4 at any size.
- After a restart, a node and each peer paged through each other's whole directory unless their
  digests matched. Now each fetches the newest page first, and pages through one peer at a time
  only if they still differ after a second.
- Every node copied the active format version into its own entry, which is N entries to N nodes.
  Now one entry carries it, and removal entries keep it.
- A lookup of one partition returned all node addresses. It returns those of the replicas.

One process cannot hold 1,000 copies of 50,000 descriptors, so the directory uses copy-on-write
trees and the scale test's nodes share the founding one. The test therefore does not cover
loading a large directory from disk. Each change still reaches a node from several peers: a dead
node costs every other node about 50 KB of gossip before its first replica is replaced.

## What the simulator found

The placement scenario adds joins, decommissions and a controller with sub-second timers to the
random faults. Each of these failures left a partition without a leader or a replica stuck for good.

1. A manual move made an emptied node a voter between the controller's observation and the
   node's removal (2 of 3,000 seeds). First fix: a drained, empty
   node accepts no replica, and reports that. 3 of 6,000 seeds still failed, each with a move
   onto that node, and an undrain could lift such a fence anyway. Now the controller asks the
   node to leave, and the node checks that it is empty and stops in one step.
2. Nodes stopped monitoring a removed node, so a leader never demoted it.
3. A late acknowledgement of a removed replica counted for the next replica on that node, which
   was promoted without existing.
4. Applying a membership change did not log the commit index. After a power loss the remaining
   voters forgot the change, and waited for the removed node.

Before the last two fixes 10 of 6,422 seeds failed, and after them 0 of 8,000. Skipping removed
nodes in recovery would also have hidden them, but lets a wiped voter recover from one lagging peer.

A move whose source and destination both die could not end, since a descriptor has one leaving
replica. The leader now removes a dead leaving learner at once.

## Unequal disks

A node's fill is the weight of its replicas divided by its share of the mean volume. A replica weighs its rows, but at least
64 MiB, so a cluster with little data still balances counts. Free space was rejected as the measure: it lags behind a move by a
compaction, and other files would make replicas flee. In the model, volumes of 1, 2 and 4 TiB, of 1 and 8 TiB, and partitions of
1 and 8 units all end within a ratio of 1.25 in each zone. On real processes, six nodes with 2 GiB and one with 4 GiB ended with 46 and 84 replicas.

## The speed of a repair

Waiting for the best destination keeps a copyset together, but the best one for every partition was the new, empty node. A lost replica
now takes an idle node of equal policy cost, within the limit of 14 peers. The price is that some data is copied twice: 266 moves instead
of 150 for a dead node and its replacement among 60. At 1,000 nodes a round lasts over 10 s, in which four moves per node leave the links idle,
so a partition now counts as the fraction of a move that it needs at 128 MiB/s. The limit of 256 moves per round grows with the node count.

`BenchmarkRepair` has 1,000 nodes, 300,000 partitions of 125 to 500 MiB, links of 200 MB/s and rounds of 13 s. The limit is what the busiest sender needs.

| Event | Limit | Before | After | Receivers before, after | Slowest plan |
|---|---|---|---|---|---|
| Dead node | 230 s | 587 s | 230 s | 5, 13 | 0.7 s |
| Dead node and its replacement | 230 s | 2,921 s | 231 s | 1, 12 | 0.9 s |
| Lost zone of 200 nodes | 906 s | Not finished | 909 s | 789 | 3.2 s |

The changes were not measured separately. The model omits the cost of observing, and a receiver's limit of eight transfers. Half of the planning
time was leader balancing, which retried every node in every pass. A single node's repair is limited by its ten peers, which alone have its data.

## A review of the region rules

| Suspicion | Result |
|---|---|
| A replaced machine stays an unreachable member, so the next death in a zone of three counts as an outage | Confirmed: that node was never replaced. Members without replicas no longer count |
| Growth to five while the spare nodes of two regions restart | Confirmed: three of five voters in one region. Growth now waits |
| Repairs stop in a local minimum | Not in 3,000 random clusters with deaths, joins and policy changes |
| A replacement while the better nodes restart gives a region a majority | By design, until the next repair. The dead replica counted for nothing before |
