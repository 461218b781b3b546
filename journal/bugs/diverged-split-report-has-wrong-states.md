# After a split of a diverged log, the loss report had wrong states

**Found by** a model tester, on real processes.

**Symptom.** Two old disks served and split a partition. The recovery took its lower half from one log and the upper half from the other. The report said `committed` for a payment that had lost its row in the upper half, and `discarded` for one whose rows all survived there.

**Cause.** The report took a record's state from the replica that held it. After a split, the keys of that record may resume from another log.

**Fix.** The report notes which replicas hold each record, their ranges, and the ranges in which their rows survive. A state stays `committed` if logs with the commit cover all of the participant's range, and `discarded` if they cover none of it. Otherwise it is `unknown`. Where a child's inherited copy may omit the record, the parent's replica on the same node shows whether that log has the commit. Without such a replica the state is `unknown`.

A narrowed partition that got a new ID did not list its own commits, although they could lose rows. It now does.

**Cost.** Records list no keys, so some commits that are whole, or wholly lost, are `unknown`.

**Tests.** `TestReportOfDivergedSplitsAgreesWithRows` compares states and rows for five combinations of splits, and fails without the fix. `TestStateDependsOnLogOfChildWithoutInheritedRecord` covers omitted records.
