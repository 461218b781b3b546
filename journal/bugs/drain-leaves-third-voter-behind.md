# A drain left the third voter far behind

**Found by** a model tester, on real processes.

**Symptom.** With a slow link to the third voter, all 50 partitions stalled for up to 7.5 s when the drained node exited.

**Cause.** A copy is paced by its target alone. After the exit each commit needed the third voter, which first had to receive all handoffs.

**Fix.** A drain waits until the index that all replicas have, which leaders already announce, has passed the handoffs in its logs. It does not wait for unhealthy replicas, for at most one chunk per loop, or after 10 s without progress. `node drain` reads that backlog from a new field of the diagnostics, which older nodes omit. Pacing the copy by the third voter was rejected, since one slow node would then delay every switch.

**Cost.** The drain of the reproduction takes 8 s instead of 0.6 s.

**Tests.** `TestShutdownDrainWaitsForThirdVoter` and `TestDrainCommandWaitsForThirdVoter` in the simulator.
