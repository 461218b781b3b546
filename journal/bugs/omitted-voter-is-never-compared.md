# A voter that a recovery had omitted was never compared

## Symptom

Of five voters, nodes 4 and 5 were paused, and the volumes of nodes 2 and 3 were copied. A commit followed on nodes 1 to 3. Then node 1 was paused
too, the two volumes were rolled back, and nodes 2 to 5 restarted. They served the old row, although the manual called two old disks safe.
When node 1 resumed, it kept the new row beside the others' old one, and in three of four runs nothing was reported.

## Cause

- Until node 1 returns, these are the disks of four nodes that restart beside a dead one, which must serve. Five voters tolerate one absent node and
  *one* undetected old disk, so the manual had two promises that no rule can keep together. With node 1 running, the commit is kept.
- Messages between voters had no history, since a recovery had compared all voters. That no longer holds for an omitted one that does not restart.

## Fix

- A leader of five replicas sends its history to each follower until that one's first acknowledgement of the term.
- That alone missed one of 20 seeds. A leader that has not restarted logs no history point, and two positions show no conflict once it is ahead.
  Any follower therefore also reports a divergence if an append names another term for an index that it has committed. That adds nothing to a message.
- [Failures](../../docs/failures.md#lost-disks) lists the case beside the two like it with three replicas.

`TestOmittedVoterReportsDivergence` fails without the fix. As with three replicas, a voter that has not learned of the commit has no evidence of it.
