# A local cluster did not reopen after a background decommission

**Found by** a model tester.

**Symptom.** Every `cluster start` failed with `node 4 was decommissioned`.

**Cause.** Only a command that waited to the end marked the node as removed in `cluster.json`.

**Fix.** The start marks a node that exits for that reason, and starts the others again.

**Cost.** One repeated start.

**Test.** `TestLocalClusterReopensAfterBackgroundDecommission` in `e2e`.
