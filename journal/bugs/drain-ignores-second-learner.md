# The first learner of a growth refused a safe drain

Found by `TestDrainCountsReplicasAfterGrowth`, after a change of the order of campaigns.

**Symptom.** With one of three voters drained and two learners waiting for their copies, the drain of the first learner was refused: "of nodes [1 2 3 7], only [2 3] would be undrained".

**Cause.** A replica without a copy keeps the descriptor with which it was created. That of the first learner names its partner only in the resize, which the check did not read.

**Fix.** The check counts the nodes of the resize. The test failed without that.
