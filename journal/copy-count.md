# A majority of the replicas, whoever votes

## Problem

A restart asks the other voters, so a dead voter is demoted. With five replicas that went on down to two voters, and a commit was
[acknowledged on two disks](bugs/five-replicas-commit-on-two-disks.md). After a region's loss, those two could be in one region.

## Options

`model/copies.pml` has all three. Its availability case is an ordinary one: two nodes are away, a third dies, and one of the two returns.

| Design | Copies | Restart after two deaths | The availability case | Partitions that an earlier release has demoted |
|---|---|---|---|---|
| Never demote below four voters | 3 | Waits for the dead fourth voter, unless recovery gets a new rule | Stops if the demoted node is the one that returns | Need a count of copies anyway |
| Raft commits only with three copies | 3 | Works | Deadlock: the returning node waits for the dead voter's demotion, which waits for its copy | Deadlock with two voters: a restarted leader sends nothing to a learner before its history point has committed |
| **The leader's output waits for three copies** | 3 | Works | Serves | The ordinary case |

The second design was the first choice, and was dropped on paper. It also needed an exemption for promotions, which a learner must not
receive before their commit, and a recovery that omits one of three voters.

The third changes no vote, commit, recovery or message, so the other models hold and it needs no format version. A leader holds each response
and each request to another partition until three replicas, learners included, have its applied index. It holds reads too: a value that was
read must not vanish with two disks. A held call is treated like one that waits for its commit, so a switch parks and redirects it. A leader
that reaches fewer than three replicas executes nothing, and `partition recover` counts that as a lost majority.

The model's planted bugs are two shortcuts that looked safe. Four voters do not suffice, since the fourth's promotion commits on two. The entries
of the leader's own term do not either, since a resent commit is answered from an earlier one.

On real processes, the release before this change was demoted to two voters, and both were upgraded. They acknowledged nothing, and served once a third node of that release was back.

## Output that passes no gate

| Path | Result |
|---|---|
| A read of a feed also returns pages of the loop's other partitions | **It revealed a commit on two disks.** Each page now ends at a resolved timestamp whose entries have their copies, which adds up to one poll to a feed's lag while two replicas are away. `TestFeedOmitsCommitOnTwoOfFiveDisks` fails without that |
| A follower's read of a named snapshot | Safe, by reading. Its rows are from commits and prepares that precede the partition's named pin, and the leader's answer to that pin's request waits for the copies. A later outcome only follows from prepares that were acknowledged |
| The steps of a snapshot's cut, which a loop answers for several partitions | They return clocks and no rows. The snapshot's reads go to the leaders |

## Growth

A partition needs three copies once it has five voters, or before format version 5 from the addition of its fifth replica. Requiring them from the change of the policy on would make every failure stop
the partitions that still have three replicas, for as long as the growth takes.

## After an unsafe recovery

The resumed replica was the only voter, and acknowledged commits on one disk, also with three replicas. The manual asked the operator to hold the applications back.

**Failed attempt.** Holding all output until the running learners had a copy passed the scripted recoveries, and failed `TestSupersededLearnerSeeds`:
`partition recover` waits until each partition answers, so one learner that could not catch up made it fail. A learner can also need a later step of that command.

Now only commits on user partitions wait, unexecuted, until the partition has a majority of voters or no running learner with disk space. The status names
the awaited nodes. The metadata partition does not wait, since the command writes to it, and can rebuild it from the nodes.

## Cost

Nothing is held with three replicas, or with four or more voters. The payment path gains one comparison per response, and one count per applied index.

With two replicas away, every response waits for the slowest of the other three. `bench regions --event blackhole --clients 20 --partitions 40 --rate 300
--accounts 100000 --transactions 100 --server-cores 1 --control-duration 3s --fault-duration 12s --settle-duration 1s` ran on four CPUs, alternately. Region a is lost, and c is 30 ms from b.
The voters are demoted after 5 of the 12 s.

| Build | Median in the control phase | Median during the loss | Slowest payment during the loss |
|---|---|---|---|
| Before | 26, 26 and 26 ms | 13, 31 and 6 ms | 1.5, 1.0 and 1.1 s |
| Now | 26, 35 and 26 ms | 39, 57 and 38 ms | 1.2, 1.4 and 1.4 s |

No payment failed. The second pair of runs shared its CPUs with a linter. Three copies thus cost one round trip to the third region per payment.

- Three staggered deaths now need `partition recover`, where two nodes used to go on and rebuild the others. That includes the metadata partition's five replicas in a cluster with three.
- A third full disk of five makes the partition refuse writes, instead of being demoted.
- A resumed partition accepts commits only after one copy, or two with five replicas.
- A leader of an earlier release counts no copies, so the guarantee starts with the last node's upgrade.
