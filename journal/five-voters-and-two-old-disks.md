# Five voters and two old disks

## Problem

A recovery may omit one of five voters. If a commit is on nodes 1 to 3, node 1 is unreachable, and nodes 2 and 3 are rolled back
undetectably, the partition serves old rows. Node 1 has the evidence, so could a rule use it?

## No rule can, if four nodes must serve beside a dead one

| | Run A | Run B |
|---|---|---|
| Until the time T | Anything | The same |
| Then | All nodes lose power | Nodes 4 and 5 lose power, and nodes 1 to 3 commit |
| Then | Node 1 stays dead | Node 1 stays dead, and the disks of nodes 2 and 3 return to T |

Nodes 2 to 5 start with the same bytes and receive the same messages in both runs. They must serve unattended in A, so they serve in B.
A commit quorum of four would put the commit on a third of those disks, but two failures would then stop the partition.
A witness outside the five would have to take part in every commit, as a sixth voter.

`model/five_voters.pml` has both rules. `BUG_VOTER_OMITTED` loses the commit: two nodes are rolled back, and one recovers from the other. Asking all voters
passes with the same faults (`TWO_OLD_DISKS`, 35,463 states), and violates availability (`BUG_ALL_VOTERS_ASKED`).

Refusing the omission beside a *detected* loss was rejected. It would stop the partition for one dead node and one old disk, which five voters must
survive, and would leave run B.

## The default cluster was less safe

With five or more nodes and three replicas, the metadata partition has five voters, and it omitted one. Restoring the volume snapshots of four nodes
while the fifth was down let it allocate a partition ID twice. The three voters of 702112f would have waited for that node if it was one of them.

Such a cluster needs the dead node, or an operator, for its other partitions anyway. Its metadata partition therefore asks all voters now. Stop receipts do not
need the omission: the other three or four voters keep serving, and demote the absent one. The cost is that splits and joins wait for the same
`partition recover` as the payments. `TestMetadataOfThreeReplicaClusterWaitsForAllVoters` fails without the rule. Real processes returned the ID 17 twice
before it, and an error with it.

## The return of the omitted voter could report nothing

If the rollback also undid the votes for node 1, node 4 or 5 could lead the same term. It had not restarted, so it logged no history point, and both logs had
the same positions. In 8 of 30 seeds node 1 rejoined with other rows, and nothing was reported.

With five replicas, each one now logs a point in its first term after any member's recovery. `TestOmittedVoterReportsDivergenceWithinOneTerm` passed 100 seeds.
Three runs of each build on real processes served the old row and then reported the loss. None of them ended in the same term.

Two later runs with 12 partitions did, from confirmed copies of two paused nodes. In all 24 cases the return of node 1 reported the loss. In two of them, a node that had not restarted led the repeated term.

A coincidence remained, and was [fixed later](bugs/coinciding-logs-hide-divergence.md): the old branch has applied exactly up to the first entry of the new leader's term, in that term, and the new branch has
earlier entries that the old one lacks. A voter that has the entry but not its commit has no evidence at all.

## A dropped tail beside two recovered voters

The rule for dropped tails assumed that a finished recovery has synced its count on every voter. The model found the loss that an omission allows:

1. Node 2 is wiped, and recovers without node 1, which then starts with the commit as its damaged last write.
2. Node 2 answers node 1, and only then catches up.
3. Node 0 is wiped, recovers from node 2 without node 1, and then answers it too.
4. Node 1 sees two marked voters that have both recovered, and votes without a floor.

With five voters, dropped tails now count beside any lost voter. The search is then exhaustive in 1.2 million states, with any number of wipes and restarts, lowered floors and
replaced replies. It also finds the [earlier loss](bugs/two-damaged-writes-of-five-voters-lose-commit.md). This one was not reproduced on processes.

**Wrong guess.** The first counterexample was the model's own: it cleared a mark without a write, so that the entry stayed the last one.
