# A replica that was marked after it had taken its count refuted its original disk

Found by a model tester, as a regression of [the sharing of evidence](old-disk-serves-partition-without-evidence.md).

**Symptom.** Two nodes started on rolled-back volumes, and all partitions reported the loss. With both originals back, 31 idle partitions kept reporting it.

**Cause.** Those replicas had taken a recovery count before another partition's evidence marked them. The third node stored the count, which the originals then lacked.

**Fix.** Beside a recovering voter, a replica [takes its count only after its node's disk check](two-old-disks-recover-before-evidence.md). Leaving such a replica unmarked was rejected: a disk that is proven old would serve.

A replica whose other voters all run still takes its count at once. It then refutes one original, which a partition tolerates.

**Test.** `TestIdlePartitionServesOnceBothOriginalDisksAreBack` fails without the fix, at its fourth seed. `model/disk_check.pml` has the property `ORIGINAL_IS_INTACT`.
