# A restart that asks a quorum

A restart asks every voter, so one dead node of five would block it. `model/quorum_counts.pml` specifies
a recovery from three of the four others. The product does not implement it yet.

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

## Not verified

**A second disk.** Replies must also restore the counts of the other voters, or a later loss erases a synced count.
The variant `SECOND_DISK` found no error in 14 million states, but ran out of memory. So did its planted bug.

**Changes of voters.** The proposed rule covers the newest configuration that the replica or a reply knows to be
committed, and every later one in their logs. In each, the voters that have not replied, the replica included, must be
no majority. That takes two replies with three or four voters, and three with five.

A draft model of 3 → 5 and 5 → 3 lost a committed entry in both directions, when the floor came only from possible voters.
A non-voter reported that a change was committed, so the recovery skipped the old configuration, but the voters that
replied lacked that entry. The floor must therefore include the commit of the newest configuration, whoever reported it.
The corrected rule has not been searched. It needs an exhaustive model before it is implemented.

The unfinished model of voter changes is `drafts/quorum_changes.pml`. Its latest floor rule has never been checked.
