# A restart that asks a quorum

A restart asks every voter, so one dead node of five would block it. `model/quorum_counts.pml` specifies
a recovery from three of the four others.

## Rules for five fixed voters

A *contribution* is a vote or an acknowledgement. Its *collector* is the candidate or the leader.

1. The first round reads the replica's recovery count from three other voters. The new count exceeds theirs and its own.
2. In the second round, three other voters sync that count, and then report their term and log. Only these replies set the floor.
3. Each contribution carries its sender's durable counts for all voters.
4. A collector discards a contribution if it knows a higher count for the sender, from a probe or another contribution.
   It also discards those that it has already counted, before it evaluates the quorum.

With one disk that is lost up to twice, the search is exhaustive in 691,036 states. Each planted bug gives two conflicting quorums:

| Bug | Breaks rule |
|---|---|
| `COUNT_FROM_OWN_DISK` | 1 |
| `TWO_REPLIES_SUFFICE`, `FLOOR_FROM_FIRST_ROUND`, `COUNTS_NOT_DURABLE` | 2 |
| `INTERSECTION_ALONE`, `ONLY_SENDER_COUNT` | 3 |
| `COUNTED_CONTRIBUTION_KEPT` | 4 |

The first version exceeded 1.5 GB at 14 million states. An atomic first round, a bound on restarts and keeping only
an intact sender's first message made it fit. Terms and logs are reduced to two conflicting quorums. Marks, learners,
splits, process epochs and responses to a collector's previous process are not modelled.

## A second disk

Replies must also restore the counts of the other voters, or a later loss erases a synced count.
The variant `SECOND_DISK` found no error in 228 million states with hash compaction, but ran out of 9 GB. Its planted bug was not found in as many either, so that search proved little.

The fault was the model's. The step that passes the fault on to the second node could repeat, and reset the bound on restarts each time, so the search never left the growing counts.
With that step taken once, it is exhaustive in 1.9 million states and finds the planted bug. A first guess, to make each recovery one step, still ran out of memory.

## Changes of voters

`model/quorum_changes.pml` covers the newest configuration that the replica or a reply knows to be committed, and
every later one in their logs.

1. The first rule required that the voters without a reply, the replica included, are no majority in any of them.
   That takes two replies with four voters. It lost a commit in both directions.
2. The guess was that the floor lacked the commit of a change that only a non-voter had reported. With that floor,
   both directions still lost a commit, after 3.2 and 3.7 million states. The cause is that an entry *after* a change
   can commit under the voters *before* it. Two of three, or three of five with the removed one, are two of four.
3. The chosen rule omits one voter only if each configuration has five. It passes with the voters' logs alone as the
   floor: 6.4 million states for 3 to 5, 6.1 for 5 to 3, 8.6 for both, and 9.9 for two demotions and promotions.

A move of one of five has six voters, with or without a joint quorum. Both pass with all faults, in 20.7 and 19.7 million states, and a joint quorum that needs
only one of its majorities loses a commit. The regular check restricts the symmetric nodes, for 6.3 million. `model/move.pml` has the joint quorum of three replicas, with terms.

## Implementation

Raft cannot take back one contribution. On learning of a recovery, a candidate therefore abandons its term, and a leader
repeats its confirmation rounds. A leader that the recovery has not probed steps down if it counts that voter for an
uncommitted entry. The counts are the table that appends already carried; with fewer than five replicas, no message grows.

An interrupted recovery can leave a count on one voter that the next recovery, on another disk, omits. A replica
that sees a higher count for itself recovers again, since the others would ignore it forever.

Five metadata voters in a cluster with three replicas first failed dozens of simulator scripts, whose health check
expected three. With that check corrected, one script still failed: its split was refused during a promotion, for which a
split now waits.
