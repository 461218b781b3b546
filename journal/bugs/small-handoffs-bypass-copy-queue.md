# Small handoffs were all sealed at once

**Found by** a model tester, on real processes.

**Symptom.** A drain of 50 partitions with 240 KB each paused them for 2 s on links of 100 Mbit/s.

**Cause.** The decision to skip the copy considered only one partition.

**Fix.** The handoffs that skip the copy share 1 MiB per node, or one chunk per loop. The others queue while they serve, and take a copy slot or free budget, whichever comes first. A stalled node is exempt, since its followers would campaign meanwhile.

**Cost.** None was measured.

**Tests.** `TestSmallHandoffsOfDrainShareOneBudget` in the simulator.
