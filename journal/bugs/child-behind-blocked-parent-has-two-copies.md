# A child behind a blocked parent has two copies

Found by seed 200527 of `TestMistakeSeeds`. It is open in a cluster without a spare node.

## Symptom

A node has missed a split, and its replica of the parent cannot catch up, because the parent has lost too many disks. The child serves on its other two nodes, but gets no third copy until the parent is recovered. The node [gives the reason](../second-failure.md), and drains are refused.

## Cause

Replicas share the engine's key space, and the parent's still holds the range of the child.

## Partial fix

A node reports the replicas that wait for a split. After `--replace-after` the controller moves such a replica to another node, by an ordinary move. That does not help if there is no other node, or if the destination has missed the same split.

## Options for the same node

None was built. Each risks commits for a third copy that returns as soon as the parent is recovered.

| Option | Obstacle |
|---|---|
| Delete the parent's replica | It may be the last copy of the parent |
| Release only the child's range | If a disk is put back, the parent applies older writes to that range, and then the split. Both would overwrite the child. It needs a durable state that the apply, snapshots, removals, resumptions and the start all respect |
| Keep the parent's log and stop its apply | With a disk put back, that replica may be one of only two unmarked voters. It would have to vote and acknowledge entries without a state, and a resumption would have to replay them |

## Test

`TestChildBehindBlockedParentIsRebuiltOnSpareNode` fails without the move. `TestKnownIssueChildBehindBlockedParentHasTwoCopies` shows the rest, with a parent whose entries are lost on the network. `hasCaughtUp` in the mistake seeds still exempts this case.
