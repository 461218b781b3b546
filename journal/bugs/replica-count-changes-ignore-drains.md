# Changes of the replica count mishandled drained and blocked nodes

A model tester found the first on real processes, and the other two by reading.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| The zone upgrade of five nodes hung in `node wait` at its last zone | The metadata partition's growth waited for the drained node, whose undrain is the next step | Growth uses a drained node if it would otherwise wait | `TestGrowthUsesDrainedNodeOnlyIfItMust` |
| The controller panicked if every spare node was blocked | `planGrowth` did not check for a missing destination | It waits | `TestGrowthWaitsIfEverySpareIsBlocked` |
| A change to three replicas could keep two on drained nodes, whose stop then cost the majority | `planShrinkage` ignored drains | It removes a drained node's replica first, and waits if the placement would leave no undrained majority | `TestShrinkageKeepsMajorityOnUndrainedNodes` |
| After that fix, a growth could put three of five voters on drained nodes. Another model tester found it on real processes | The fallback had no such check | A drained node is selected only while the drained ones stay a minority | `TestGrowthKeepsMajorityOnUndrainedNodes` |
| Drains of both learners during a growth were accepted beside a drained voter. A third model tester found it on real processes | The drain checked the future replicas only during a move | It does so during every change, and omits both nodes that a shrinkage removes | `TestDrainCountsReplicasAfterGrowth` |
