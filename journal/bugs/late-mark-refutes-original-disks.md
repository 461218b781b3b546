# Open: a replica that is marked after it has taken its count refutes its original disk

Found by a model tester, as a regression of [the sharing of evidence](old-disk-serves-partition-without-evidence.md).

**Symptom.** Two nodes started on rolled-back volumes, and all partitions reported the loss. With both originals back, 31 idle partitions kept reporting it.

**Cause.** Those replicas had taken a recovery count before another partition's evidence marked them. The third node stored the count, which the originals then lacked.

**Not fixed.** Leaving such a replica unmarked would let a disk that is proven old serve, which trades a false report for a silent loss. Making every restart wait for the check would close both cases, and slow each restart.

**Test.** `TestKnownIssueLateMarkRefutesOriginalDisks` is expected to fail.
