# The console, the listings and the role reader

## Problem

The console, `node list` and `partition list` each derived leaders in their own way. The console
believed followers' hints and the node's own leader count, and knew only the partitions that a
reachable replica reported. `partition list` believed any leader that answered `Locate`, which a
leader does although it cannot commit. The page was rebuilt every second.

## One overview

`admin.GetOverview` asks every node for its status, and all three print its result.

| Option | Result |
|---|---|
| `Locate` per partition, as `partition list` did | Not built for the console: 30,000 requests per poll in place of one per node, and 2 s for each batch of unavailable partitions |
| Followers' hints | The old console. They name a leader that has lost its majority |
| Only a leader's own report, at the highest term | Chosen |

A survey is not atomic, so a partition in a switch can appear without a leader. The voters of such
a partition are asked again for up to 2 s, if a majority of them has answered. A leader that was
found once is kept, since some partition of a large cluster is always switching.

The leader says whether it can commit and whether it refuses writes. Deriving that from the nodes'
statuses would also cover format version 1, but only the leader knows which voters it reaches and
which it excludes during a demotion. A leader that cannot commit is listed as leader 0, because
scripts test that. One with full disks keeps its ID, because it serves reads and deletes.

## History

Polling while no page is open would cost 600 requests per node and interval. Instead each node
samples its own counters once a second and keeps 300 samples, and a page fetches them. A second
without a sample is then unknown by construction, and no difference of counters spans a gap. The
price: a crashed node's samples are lost, and seconds are aligned by the nodes' clocks. The timeline
marks seconds that lack a node.

A split counted as a switch or a failover because the child's first leader took over like any other.
That leader's first entry follows the initial term, which identifies it whichever replica wins.

## A frozen serving node

The page waited 15 s because a response waited for the poll, and the poll for silent nodes. The poll
now runs in the background and a response waits 0.5 s at most, so 2 s of silence means this node.

## Cost

CPU time of the serving node in about 8 s, two rounds each, on a shared machine without payments:

| Cluster | No page | One page | State |
|---|---|---|---|
| 3 nodes, 16 partitions | 0.07, 0.07 s | 0.11, 0.14 s | 43 kB |
| 1 node, 30,000 partitions | 0.30, 0.14 s | 2.04, 2.66 s | 53 kB |

The second row includes building the status of 30,000 replicas, which a real cluster spreads over
its nodes. 600 nodes were tested only against a fake cluster, for the poll rate and the state's size.

## Load, sizes and the busiest key

The only figure per partition was its count of open transactions, which can be highest on an idle one.

- The commit rate was already in every status, so it adds no request.
- The busiest key comes from the diagnostics, which each poll now requests with a limit of 3. They
  count lock waits. Counting accesses per key would add work to every commit, so a key that is only
  changed with `Add` is not named.
- Sizes may read the disk. They use the separate request of `partition list`, in the background, once
  per ten poll intervals. A size is dropped when its partition splits.

CPU time of one node with 30,000 empty partitions and one polling viewer in 20 s, in alternating runs
with at most 2.4% steal time. Partitions with rows were not measured.

| Build | CPU time | State |
|---|---|---|
| Without these figures | 3.48, 3.98, 4.33 s | 56 kB |
| With them | 4.27, 4.21, 3.99 s | 60 kB |

## Narrow and stale pages

At 360 px a second of the full timeline is narrower than a pixel. A minimum width would let a bar
cover its neighbor, so a bar sums as many seconds as it needs for 2 px. Tables scroll horizontally
and hide no column. A stale page is desaturated, since transparency reduces the contrast of its text.

## What failed

- The browser test at 30,000 partitions once listed a single unknown range, and on two cores it timed
  out. My first guess was the load of the machine. A profile showed a quadratic search among the
  queued size renewals, which blocked the control loop: 2.2 and 8.8 s of CPU in 8 s without any page.
  With a set, the test takes 19 s on two cores. The overview now also lists the routes if no status arrives.
- Status with sizes may read the disk, so the overview asks without them, and `partition list` adds
  them afterwards. Otherwise a stalled node could look unreachable.
- An SVG `title` as the tooltip ends when the columns move under the pointer. The counts are now a line
  of text that is tied to a second.

## The role reader

A reader gets no `Statement` at all: shared locks delay writers as exclusive ones do, and an old
priority wounds them. Snapshots give it consistent reads. It may take backups, which need only what
an application may send. The release refuses an unknown role at the handshake, so a new role name is
safe in a mixed cluster; an extra attribute on an `application` certificate would have been ignored.

The client answered a denied commit with a status query, which was denied too, and so reported an
unknown outcome. Both denials together now mean that nothing was executed.
