# The third voter imported a whole handoff after its election

**Found by** reading the fix of [a declined switch](declined-switch-pauses-partition-for-whole-import.md), and reproduced in the simulator.

**Symptom.** The old leader died after the seal of 1,000 chunks, before the target had campaigned. The third voter won, and a put waited for 2.7 s.

**Cause.** Only the target and the old leader held the contexts, but an election does not prefer them.

**Fix.** From the 17th chunk on, the third voter imports the handoff too. It does so as bulk work behind the log, so it delays no entry.

Ranking the holders first in the election was rejected. A holder may lack the seal or be draining, and cannot always win.

**Cost.** A switch of over 4 MiB takes the third voter as much processor time and memory as the target. That voter discards its copy if its loop
reaches half of the memory for transactions. It then, as after a restart during the copy, imports after its election. A busy one imports the rest.

**Test.** `TestThirdVoterServesLargeHandoffWithoutImportPause`.
