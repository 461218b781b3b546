# A restart during a link cut could stop a connected majority

Found by a model tester, on real processes. Format version 2 has it too.

## Symptom

The link between nodes 1 and 2 was cut. Node 2 restarted after 9 s, and node 1 was killed or restarted after another 9 s. All 12 partitions refused writes, although nodes 2 and 3 were connected.

## Cause

The recovery of node 2 needed a direct answer from every voter. Node 1 stays a voter during the cut, since node 3 reaches it. Once it has failed, its demotion needs node 2.

## Fix

From its third tick on, a recovery also sends each probe to an unreachable node through another replica's node, and the reply returns the same way. Every voter still answers for itself, so the rules for marks and floors are unchanged.

A direct probe follows a handshake, which fences the sender's earlier processes. The forwarding transport therefore adds the sender's epoch, and the destination admits that process in the same way before it delivers the message. The admission can wait for a dial and a sync, so it runs in the background, and the messages are dropped until it ends.

`model/relay.pml` finds a lost commit with each of these shortcuts:

| Shortcut | Loss |
|---|---|
| The third node answers from its own log | It may lack an entry that the other two committed |
| The destination does not fence the earlier process | That process still acknowledges entries, while its successor votes |
| The destination accepts a delayed probe of an earlier process | The probe lowers the floor of a replica that has lost its disk |

## Cost

A relayed recovery takes about a second longer. A recovery that waits for a dead voter sends twice as many probes; the third node drops the copies. All three nodes need this version, and the cluster format version 2. A process that only the unreachable node refuses for its epoch learns of that after the cut.

## Tests

`TestMajorityServesAfterRestartDuringLinkCut` fails without the fix. `TestRelayedRecoveryOfLostDiskCastsNoVoteBeforeCatchUp` covers old and empty disks, and `internal/transport/relay_test.go` the fence.
