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
