# One cut link split the tree of the purge

Found by a model tester, on real processes.

## Symptom

With only the link between nodes 1 and 2 of 15 cut, about 0.3 expired outcomes per payment were kept, although every partition
served.

## Cause

A node tried only lower IDs as substitutes for its parent. Node 2 has none, so it became a second root, and each root counted
the partitions of the other tree as silent.

## Fix

A node also tries the next three higher IDs. Such a substitute replies only while its own parent replies, and is lower than the
node that asks, so no cycle forms. Earlier builds reply to anybody, so this begins with format version 3. Exchanging summaries
with any neighbour was rejected, since a minimum that circulates in a cycle never rises.

A node still tries one substitute per step, so the loss of many low IDs delays the purge by as many steps.

## Cost

None.

## Tests

`TestTreeStaysWholeAfterACutOfOneLink` fails without the fix.
