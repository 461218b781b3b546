# Early promotion

## Problem

A voter that is dead for 5 s becomes a learner, and used to vote again only once it had caught up.
Pause a node for 9 s, resume it, and kill another 0.1 s later: the remaining voter had no majority,
and nobody could promote the learner. Plain Raft would have resumed.

## Options

| Option | Result |
|---|---|
| Never demote | Not built. Every restart during an absence would wait for the absent node |
| Let the remaining voter promote the learner by itself | Rejected by reasoning. It cannot tell whether its own disk is old, or the other voter is alive |
| Promote every learner at once | Rejected by reasoning. A second voter would delay every commit, and a fourth needs three acknowledgements |
| Promote a third voter at its first answer without a mark (chosen) | The two current voters remain a majority, so no commit waits |

The rules for safety are unchanged. A marked learner is not promoted, nor is one that has not applied
the entry that added it. A leader that has restarted does not know that entry, and takes its own applied
index instead, so such a promotion comes later. Format version 1 reports no marks, and keeps the old rule.

## Who has caught up

Drains, moves, switches, balancing and readiness had all taken a vote for proof of a current log.

| Option | Result |
|---|---|
| Compare the match index with the log | Not built. Bulk writes keep a healthy follower near any threshold, so readiness would alternate |
| A flag per node in the pings | Not built. One slow partition would block all of the node's others |
| A field in the descriptor | Not built. Clearing it is a third change of members per partition and return |
| A list in the leader's messages (chosen) | It is empty in normal operation, and a new leader inherits it |

A follower's copy expires after 2 s, since an idle partition would not repeat a lost empty list.
No commit depends on the list. If all three replicas restart, it is lost, and the floor of the recovery takes over.

## Findings

- The demotion of a second absent voter ignored its acknowledgements until the lagging voter had caught up,
  even if it returned. A simulated write took 12.8 s instead of under 2 s. A demotion now waits for the list.
- A follower can hear of a committed promotion through the directory, and never get its commit index.
  It then campaigns with two voters, while its newest descriptor shows a majority. No reason was given,
  and `partition recover` saw none. Both now look at the applied descriptor too. Taking the directory's
  word for the commit was rejected: an old disk may hold the same descriptor in an overwritten entry.

`model/membership.pml` checks 3,669,668 states, with any number of restarts and one old or empty disk at a time.
It has no terms, so conflicting entries are left to the simulator. Its first versions lacked two rules of the
code, and each lost an entry: a leader does not count itself while its own demotion is pending, and a recovery
asks a voter whose promotion is pending.

## The stall

`TestPartitionResumesAfterCrashDuringCatchUp` in `e2e`, with `-backlog.round-trip 0` and values of 1 MiB, on a
shared machine with a load average of about 60. Each row has three crashes of the leader and three of the follower.

| `-backlog.megabytes` | From the return to the promotion | From the crash to the next commit |
|---|---|---|
| 96 | 14 to 38 ms | 0.63 to 1.02 s |
| 512 | 12 to 20 ms | 2.8 to 3.5 s |
