# `partition recover` could end the archive without a word

**Found by** a model tester, on real processes.

**Symptom.** The only surviving node had been down during `backup archive start`. After the accepted loss, the cluster had no archive, and so no lag that could raise an alert.

**Cause.** The start is a commit of the metadata partition, and was among the lost ones.

**Fix.** No surviving disk knows the destination, so the cluster cannot continue by itself, wherever the record were copied. The report of every recovery that may lose metadata, and the manual, now tell the operator to repeat the start with its flags. That costs nothing.

**Test.** `TestReportAsksToRestartArchiveAfterLossOfMetadata`.
