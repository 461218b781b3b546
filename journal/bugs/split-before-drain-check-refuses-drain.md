# A split just before a drain's check refused the drain

Found by a model tester who tried the fix of [a split during the check](split-during-drain-check-refuses-drain.md).

## Symptom

In a healthy cluster whose partitions were splitting, 2 to 9 of about 190 drains were refused for lack of a majority.

## Cause

A peer answered the query before it had applied the split, so its reply lacked the child. The first reply was final.

## Fix

The check repeats its queries, and refuses because of a voter that has not caught up only at its deadline. The condition for accepting
a drain is unchanged, and a reply that reports a drain stays final.

Two narrower versions failed in the simulator. Repeating only the query was not enough, since the child's leader can also list the peer as
lagging. A wait of 500 ms was too short for one seed.

## Cost

A refusal because of a lagging voter, or a cut link between the other voters, takes 2 seconds. Meanwhile the check can cause the
refusal of another node's drain.

## Test

`TestSplitBeforeDrainCheckDoesNotRefuseDrain` fails without the fix.
