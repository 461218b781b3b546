# A restart during a link cut can stop a connected majority

Found by a model tester, on real processes. Open: no fix has been attempted. Format version 2 has it too.

## Symptom

The link between nodes 1 and 2 was cut. Node 2 restarted after 9 s, and node 1 was killed or restarted after another 9 s. All 12 partitions refused writes, although nodes 2 and 3 were connected.

## Cause

The recovery of node 2 needs a direct answer from every voter. Node 1 stays a voter during the cut, since node 3 reaches it. Once it has failed, its demotion needs node 2.

## Possible fix

Relay recovery probes and their replies through a replica that reaches both nodes.

## Tests

`TestKnownIssueRestartDuringLinkCutBlocksMajority` shows it.
