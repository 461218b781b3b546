# Clones and address changes

## Problem

A copy of a running node's directory, started on another port, took turns with the original at
each peer: the transport took the latest handshake for the newest process. Recovery assumes that
an earlier process is never heard again, so this was unsafe as well as disruptive. The original
could not lead even after the copy had stopped, because the copy's address had the higher
generation and nobody could tell the original so.

Separately, a cluster whose nodes all restarted at new addresses never recovered: flags were read
only on an empty disk, and gossip needs a working link.

## Options for the fence

| Option | Result |
|---|---|
| Identify a process by its address | Rejected. A copy started with the same `--initial-nodes` advertises the original's address, and a DNS name can move while the old process runs |
| The new process dials the old address before it starts | Rejected. It says nothing when the original is paused or cut off, and a silent address delays every move |
| Remember superseded processes in memory | Two peers that restart can each accept a different process. The scripted simulator test fails when the table is not saved |
| Put the epoch into the gossiped node entry | Not built. Every restart would flush Pebble on every node, and admission would wait for that flush |
| Register each start in the metadata partition | Not built. Restarts must work without that partition, which itself has to restart |
| **A small file of the newest epoch per peer, synced before the handshake completes** | Chosen |

Safety rests on the file alone. Which process wins is a separate question: a peer dials the
node's known address, and refuses a newcomer if another process answers. After a kill the dial is
refused or reaches the newcomer, so it costs one round trip. It is skipped if the link has already
timed out. Only a move away from an address that has just gone silent waits, for at most 700 ms.
Recent pings would have been a cheaper sign of life, but a peer that was paused reads old ones,
and would then end a legitimate restart.

A superseded process executes itself again, with the epoch in an environment variable. Resetting
all replicas in place would have been a second way into recovery. Exiting would have needed a
supervisor. The first epoch comes from the wall clock only to make that second start rare.

A wiped peer, or a node that receives a replica later, has no record. Recovery replies carry the
epochs for that reason. A reply that the superseded process gave before is not withdrawn: that
needs a second damaged disk, and restarting on it would have hit every restart of all nodes.

In 2,000 simulator seeds with clones, none failed. With the fence removed, 58 did: 3 with two
leaders in one term, and most of the others without recovery. Without only the file, none did, so
random seeds do not replace the scripted test.

Wrong guess: that it is harmless to send to a superseded process, and that the check on outgoing
links was only a precaution. The simulator did not model it, and 2 of 2,000 later seeds failed: the
original took a heartbeat's commit index that described the clone's log, and applied its own entry
at that index. The real check had a gap too, between attaching the socket and testing the fence.
With both mended, 4,000 seeds passed.

Time from the start of a killed node until `/readyz`, in milliseconds, eight alternating runs each
at a load average of 32. The new build also has the cluster identity and the reserve file. One
synced replacement of the table took 6 ms there, and a restart waits for two.

| | Released build | With the fence |
|---|---|---|
| Same address | Median 68 (42 to 153) | 91 (72 to 98) |
| New address | 108 (74 to 174) | 143 (118 to 196) |

## Addresses

Alternating a link between the directory's address and the flag's was considered first. It cannot
use `--join`, which has no node IDs, and it would interrupt slow handshakes. Asking the flags'
addresses as a client handles both flags and swapped addresses, and leaves working links alone.

Generations cannot order the entries of a copied, wiped or rolled-back node, with or without a
clock. A peer now contacts an unreachable node where that node says it is, and returns the entry
to supersede.

Two delays appeared only in the real-process test, where the old address belongs to a paused
process and so accepts connections:

- A link's dial outlasted the change of address by the handshake timeout, 10 s. It is now cancelled.
- A client kept the old address for 3 to 23 s, since followers confirmed the leader it already
  knew. Their answer to a probe now includes the leader's address.

The same test failed once in about 30 runs. A seed answers any process, so the superseded one
learned the clone's entry, published its own address above it, and gave that to a client. A node
now ignores a seed's entry for itself. Afterwards 75 runs passed.

## Mistakes in `verify`

Each mistake must give its reason before it is undone. All unmounted disks but one are put back:
a returning disk is an old one wherever a partition went on without it, and two old disks are
outside the guarantees. At most two nodes are foreign, since three would serve their own cluster
through their gateways.

Against the released binary, the run reported 7 violations with unmounted disks, 20 with missing
flags and 1 with a running clone. With this build, 35 of 36 runs of 70 s verified. The other
expected only the peers' wording for a foreign node, and passed once the command's own counted too.
