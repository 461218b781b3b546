# Fault checks on real processes

## Problem

Five voters, stop receipts, the I/O path, replication without the Raft library's `Step`, session leases, range deletes and the archive had been tested
only by their authors. Each was read for ways to lose a commit, answer wrongly or stop payments, and the likeliest were tried on unchanged processes.

## Method

Each node had its own network namespace and, for power losses and volume snapshots, ext4 on a loop device. All shared three CPUs of a loaded machine.
Runs lasted 25 to 200 s, with switches throughout, and in most also splits, moves or drains. There were three clients:

- A recorder whose checker shares no code with `verify`, and searches for a serial order.
- A serial replay of range deletes, scans in both directions, point reads and snapshots, in the order of commit timestamps. It also followed a feed.
- 60 clients that hold locks idly for up to 13 s, without rebuilds, against younger waiters.

## Finds

| Find | How |
|---|---|
| [A child partition waited for a dead fifth voter](bugs/five-voters-keep-outdated-recovery-replies.md) | A random run, in which the wait for service without the dead node timed out |
| [An omitted voter was never compared](bugs/omitted-voter-is-never-compared.md) | Reading. Random runs with two old disks had passed, since they restarted all five nodes |
| [Two damaged last writes of five voters lost a commit](bugs/two-damaged-writes-of-five-voters-lose-commit.md) | Reading. The power losses of the random runs damage no synced write |
| [`verify` took another cluster's token](bugs/verify-takes-token-of-another-cluster.md) | The history of one failed run |

A killed node is also [detected later](io-path.md) with asynchronous I/O. `bench failover --faults kill,pause --accounts 5000 --background-rate 300 --transactions 100`,
three alternating runs of three faults each, in ms:

| Build | Kill | Pause |
|---|---|---|
| 702112f | 9 to 20 | 388 to 467 |
| Asynchronous log writes | 61 to 107 | 376 to 689 |
| The same build with blocking writes | 10 to 23, and once 72 | 374 to 691 |

The longer pauses are within the documented 700 ms, and their cause was not sought.

## No find

| Subject | Faults |
|---|---|
| Five voters | Power loss of all nodes, one dead node beside an empty, copied or rolled-back disk, two such disks, two lost nodes with `partition recover --confirm`, and changes between three and five replicas with zones and leader regions |
| `partition recover` with five voters | The commit was on nodes 1 to 3, and nodes 1 and 2 were lost. It was kept with the disk of node 3 intact. With that disk empty or lost, the report said `may be lost`. With it rolled back, the commit was gone, and the report said `kept, unless a disk of nodes 3,4,5 is old` |
| Stop receipts | A second node dead, empty, rolled back or stopped too, a power loss of all others, and a return on the disk of an earlier stop. Also 19 stops among three concurrent faults |
| The log | Kills, power losses, frozen file systems, full disks, and two runs under the race detector. Frozen disks delayed a commit by at most 1.5 s, and by 1.8 s with 702112f |
| Damage after a kill | A flipped or erased block in the middle stopped all six starts. In the last written block it stopped four of six. The other two started, as they should if that block was the trailer or unacknowledged, which a [later check](unnoticed-damage.md) established |
| Upgrades | Six nodes in three regions from 702112f, one at a time, and two nodes of each build under cuts, kills and old disks. The client was that of 702112f |
| CPU starvation | 4 to 40 busy loops beside one of three nodes, and sometimes a kill of another. With 16 or more, that node had shed all its leaders in each of five cases |
| Leases | 2,116 idle transactions committed through switches, splits, moves, drains and SIGTERM. Under kills, pauses and cuts, only failovers aborted any |
| Range deletes and reverse scans | Six runs. Also 1,000 simulator runs with a kill, cut, switch or split during a delete that the leader spills |
| The archive | Three runs with faults and new base copies, one with power losses. 19 restores to random instants equalled the snapshots of those instants |

## The adapted test helpers

- `damageLastWrite` also removes `wal/TRAILER`. A power loss can do that, and it replaces the clearing of the trailer in the segment.
- `cloneAfterKill` also copies that file, which a kill keeps. Its assertions are unchanged, and a second test covers the direct writer.
- `stallDisk` also delays `io_submit`. That blocks the submission, as a frozen file system does. Neither delays the completion of a submitted write, which `TestPowerLossAfterStalledWrites` does.

## Not tried

Clones beside receipts, a stop whose receipt cannot be stored, clock skew, TLS and S3.
