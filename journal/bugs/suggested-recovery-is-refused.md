# The suggested `partition recover` was refused during a second outage

Found by a model tester, on real processes.

**Symptom.** Two partitions waited for different dead nodes. `node list` suggested `--lost-nodes 1`, which was refused until it also named node 6.

**Cause.** A replica writes the suggestion, and its node monitors only the nodes with which it shares a partition. The command requires the silent replicas of every partition without a leader, since an earlier run may have resumed one there.

**Fix.** The overview behind `node list`, `partition list` and the console has every node's answer, and completes each suggestion. The command's checks are unchanged. A client's error and `/readyz` still name one partition's nodes, and the refusal names the rest.

**Test.** `TestSuggestedRecoveryIsAcceptedDuringSecondOutage` fails without the fix.
