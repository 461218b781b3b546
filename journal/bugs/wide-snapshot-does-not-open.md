# A snapshot of 30,000 partitions opened late or never

**Found by** a measurement after [holds per event loop](wide-cut-stalls-payments.md), and by a model tester.

**How it showed.** An opening on nodes that were short of CPU had not ended after two minutes. With three switches per second, another discarded three confirmations of all partitions and took 19 s.

**Causes and fixes.**

| Cause | Fix | Test that failed before |
|---|---|---|
| A switch that began over a second after the probe did not wait for the cut's record, and a split never logged it | The switch waits for it, and a leader proposes it before it freezes | `TestConfirmationOutlastsSwitchAndSplit` |
| Three slow rounds in a row ended every attempt, even if different groups were slow | Each group has its own timeout, which grows with the confirmation's duration and doubles after it ends an attempt | `TestSnapshotOpensIfEveryConfirmationIsLate` |
| Every leader with a pin was ticked ten times a second, which took 35% of a node's CPU time | A timer expires the pins | `TestPinExpiresWithoutTicks` |

**Result.** Three nodes, eight payers and three switches per second shared two cores of a busy machine. Openings took 23 and 28 s, and the slowest payment meanwhile 3.2 and 2.5 s. On five cores, a scan took 43 s instead of 64 s; it reads one partition at a time.

**Limit.** A failover before a partition has logged the cut still repeats the attempt. The new leader stamps commits without knowing the cut, so nothing shows afterwards whether they preceded its instant.
