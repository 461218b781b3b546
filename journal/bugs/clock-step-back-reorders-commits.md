# After all clocks stepped back, a feed had one client's credit before its debit

Found by a model tester, on real processes.

**Symptom.** All clocks were 5 s ahead, and were corrected together. A client's debit then had a higher timestamp than its later credit on an idle partition.

**Cause.** The debit's partition kept its higher clock. The other leader ignored the client's previous timestamp, since it was over a second ahead of the wall time, and could have been invented.

**Fix.** Each node keeps the peak of the clocks' median and of the stored clocks of the partitions that it starts to lead, and pings spread the highest. A client's timestamp is accepted up to that peak. Surveying the other partitions, as a snapshot does, was rejected: after such a step each of 30,000 leaders would query all others.

**Cost.** Nine bytes per ping. Released nodes ignore the field.

**Test.** `TestClientKeepsItsOrderAfterAllClocksStepBack` in `sim/feed`, with and without a restart of all nodes. A model tester found that a cluster of one or two nodes, which has no median, recorded no peak; see `TestSmallClusterKeepsOrderAfterClocksStepBack`.

**A gap.** Another model tester reordered two commits by 3.9 s with one node of three down and the others restarted. Two new processes have no median, and recorded no peak. Any two clocks now do, since the lower one bounds it. `TestTwoNewProcessesRecordPeakOfLowerClock` fails without that.
