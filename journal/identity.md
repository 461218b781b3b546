# Cluster identity and explicit founding

## The problem

Founders used to compute the first partitions from their flags whenever their disk was empty, and peers compared only the name and a hash of those flags. Four runs on real processes showed what that costs:

- Six nodes, three started without their volumes: committed rows read as absent, and every node was ready.
- Founders that had given all replicas away and were wiped acknowledged a write, which later vanished.
- An empty node without `--initial-nodes` founded a cluster of its own, and took 13 of 30 rows from a client that listed it.
- A node of an earlier cluster with the same flags became leader, and its old rows replaced the new ones.

An empty disk cannot tell a first start from a lost volume, and equal flags cannot tell two clusters apart. Neither can be repaired by a better guess, so the first needs an operator's command and the second a random identity.

## Founding

| Option | Result |
|---|---|
| Reserve every founder for the identity, then commit on each. A repeated command adopts the reservation | Rejected on paper. A command that stalls between two founders can reserve one that was wiped after another command finished. Two concurrent commands would also both succeed. |
| Name the founders' processes by a nonce in memory | Rejected on paper. After a power loss in the middle of the founding, the other founders would count as wiped, and a new cluster would begin with a lost majority. |
| Draw an ID when the directory is created | Rejected on paper. A machine image taken from a waiting node would entitle all its copies to founding replicas. |
| **Tickets.** Each founder durably draws one when the command asks. The record lists them, and the founder with the lowest ID stores it first | Chosen. One step decides, so one command succeeds. The others fetch the record by themselves, so nothing is left to resume. A wiped disk has no ticket. |

The tickets are collected twice. With one pass, a stalled command could combine the old tickets of two founders with the new ticket of a first founder that was wiped meanwhile, and found a stray cluster on that one.

A command that is repeated after the deciding step reports "already initialized", not success. Success for the command that completes the founding would need a flag that only a command sets, and a cluster that completed by itself would then accept `cluster init` a year later.

The record is in the engine, which makes it atomic with the founding replicas and gives the simulator the same code. `identity.json` holds a copy, whose format version is what the previous release refuses.

## Clients

Pinning the first node that answers does not help a short-lived client: with one stray node among three endpoints, a third of all commands would still pin it. A client without a configured identity therefore dials all endpoints, and waits up to 100 ms for silent ones.

The first draft let any identity replace "none", since an upgrade does that. A client of a format-1 cluster would then have followed a stray format-2 node. The handshake now shows whether an identity came from an upgrade, and only such a one may.

## Upgrade

Each format-1 directory draws a lineage, and the upgrade lists the members' lineages.

- A list of node IDs with directory IDs would refuse a node that is wiped between the controller's observation and its commit. An empty node therefore copies the lineage of the member through which it joins, and the list is a set.
- With a single announcement, a follower could receive format-2 entries up to a ping interval before it stored the identity. Killed then and downgraded, it would misread its log. Closing all connections at the adoption would prevent that, but peers take a closed connection for a crash. The controller instead announces the version only after every member has stored the identity.
- Before the upgrade, a node of an earlier cluster can be recognized only if its ID is no member. That costs one metadata read in the handshake of an unknown node.

## What the change uncovered

A wiped node now learns its partitions by gossip, so its first recovery probe comes a few milliseconds later than its first ping. In that gap a leader promoted it on the reports of its previous process; two simulator tests of snapshots failed at seed 4. A returning follower now counts as marked until it answers.

In the same gap the node had no replica that could be recovering, and `/readyz` answered 200. It now waits until it has every replica that its directory lists.

The first version refused a wiped founder at a new address, as `--join` does. The previous release allowed that, so a founder whose flags repeat the founding may still move.

## Checks

The real-process tests of the four runs above fail with the previous release's executable in the same ways. The simulator ran 5,000 seeds of interrupted and concurrent foundings with crashes, and 3,000 of an upgrade with crashes, wipes and joins, without a failure.

`cluster start` with three nodes took 0.19 to 0.25 s, against 0.15 s before (three runs each, on a shared machine).
