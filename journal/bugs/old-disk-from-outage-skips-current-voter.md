# An old disk from a time of two voters skipped the third voter

Found by a model tester, on real processes.

## Symptom

Node 2's data directory was copied while node 1 was a learner. Node 1 became a voter again, and a commit followed. Node 2 then started
from the copy and node 3 with an empty disk, both before node 1. They served without the commit, and node 1 rejoined with other rows.

## Cause

A recovery asked no learner. In the copy's descriptor only one of two voters was marked, and only node 1 had evidence against the other.

## Fix

If one of two voters is marked and the other is recovering too, both also wait for the learners. A recovery reply says whether its sender is recovering.

The first version failed the test's last step, which puts the disk of node 3 back. The empty replica had taken a recovery count on node 2's
answer from before node 1's start, so the original disk counted as old. A marked replica therefore first asks such a voter again.

Waiting for the learners beside a running voter too was rejected by reasoning. That voter's disk was confirmed in its own recovery.

## Cost

With one node down, a second one's disk empty and the third restarted, a partition waits for the first node or for
`partition recover --lost-nodes`, which loses nothing. It used to recover unattended. Earlier builds ignore the new field of the reply.

## What remains

Both voters may start from copies of that time; see [two old disks](two-old-disks-diverge-silently.md).

## Tests

`TestOldDiskWithTwoVotersBesideEmptyDiskWaitsForLearner` reads the old value without the fix. `TestEmptyDiskOfTwoVotersRecoversWithoutLearner`
checks the two ways to recover without the learner.
