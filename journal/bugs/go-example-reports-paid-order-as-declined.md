# The Go example reported insufficient funds for an order that it had paid

Found by a model tester, on real processes.

**Symptom.** After a split between a balance and its ledger rows, most repetitions of a paid order printed `alice has less than 70`.

**Cause.** Both the `Insert` and the floor failed, and the `*ConditionError` named the key of the first partition to answer. The example and the manual took every key but the ledger row's for insufficient funds.

**Fix.** Both read the ledger row after a `*ConditionError`. That costs one read per refused payment.

**Test.** `TestGoExampleReportsPaidOrderWhenFloorFailsFirst` in `e2e`, in which a shared lock on the ledger row fixes the order of the answers.
