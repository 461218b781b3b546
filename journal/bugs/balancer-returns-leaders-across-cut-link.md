# The balancer returned leaders to nodes with a cut link

- **Found by:** a model tester.
- **Symptom:** during a cut between two of three nodes, the third takes all leaders. Balancing gave them back, and each such leader left one replica without entries until it had switched again.
- **Cause:** the controller knew only which replicas the current leader reaches.
- **Fix:** a node's status lists the peers that it cannot reach. Balancing gives a node no leader of a partition with a replica on one of them.
- **Cost:** the leaders stay unbalanced during the cut. A node of an earlier build lists no peers.
- **Test:** `TestBalancerGivesNoLeaderToNodeWithCutLink` fails without the fix.
