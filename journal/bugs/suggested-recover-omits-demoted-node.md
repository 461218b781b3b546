# The suggested recovery was refused

**Found by** a model tester.

**Symptom.** After two nodes had died ten seconds apart, the suggested `--lost-nodes` named only the second.

**Cause.** The first was a learner by then. The suggestion listed voters, while the command requires all replicas.

**Fix.** `describeRemedy` names all dead replicas of its partition.

**Cost.** None.

**Test.** `TestSuggestedRecoveryNamesDemotedDeadReplica` in the simulator.
