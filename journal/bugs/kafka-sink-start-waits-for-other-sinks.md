# A dead Kafka sink kept all others from starting for 15 minutes

Found by a model tester, on real processes.

**Symptom.** A sink died between its cursor and its commit. Each other sink of the cursor topic then failed to start with a timeout.

**Cause.** A `read_committed` fetch ends at the first open transaction, so a starting sink never saw its own marker.

**Fix.** The sink reads uncommitted records with their control records, and decides by itself which cursors were committed. Its marker follows the end of every transaction of its own ID.

**Test.** `TestOpenTransactionOfAnotherSinkDelaysNoStart` in `kafkasink`.
