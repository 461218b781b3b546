# A child behind a blocked parent has two copies

Found by seed 200527 of `TestMistakeSeeds`. It is open.

## Symptom

A node has missed a split, and its replica of the parent cannot catch up, because the parent has lost too many disks. The child serves on its other two nodes, but gets no third copy until the parent is recovered. The node [gives the reason](../second-failure.md), and drains are refused.

## Cause

Replicas share the engine's key space, and the parent's still holds the range of the child.

## Options

Neither was built.

| Option | Obstacle |
|---|---|
| Delete the parent's replica | It may be the last copy of the parent |
| Release only the child's range | If a disk is put back, the parent applies older writes to that range, and then the split. Both would overwrite the child. It needs a durable state that the apply, snapshots, removals, resumptions and the start all respect |

## Test

`TestKnownIssueChildBehindBlockedParentHasTwoCopies` shows it, with a parent whose entries are lost on the network. `hasCaughtUp` in the mistake seeds still exempts this case.
