# A slow clock during `partition recover` made a half-applied payment count as aborted

- **Found by:** a model tester, on real processes, in 3 of 3 runs.
- **Symptom:** The surviving node was an hour behind, and the command ran on its machine. An acknowledged payment had committed on one partition, was prepared on a second, and was lost on its home. Its status became `aborted`.
- **Cause:** The loss was dated by those two clocks alone. The prepare record seemed to follow it, so the home took the absence of its own record as proof.
- **Fix:** The loss is dated by the highest clock of all nodes, and the command refuses unless its own confirms that within 10 s. One node that is ahead of at least two others is ignored unless it is a source, so one wrong clock in a large cluster blocks no recovery.
- **Rejected:** Requiring the resumption's tag for a participant's query would turn ordinary conflict aborts of released clients into unknown outcomes for ever. Comparing with the highest surviving clock would do so for as long as any partition's clock was ahead.
- **What remains:** The command and all nodes but one are behind together, or the prepared participant's clock had been ahead by more than the outage.
- **Test:** `TestLossIsNotDatedBySlowSurvivor`. In the reproduction, the command now refuses.
