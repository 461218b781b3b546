# `txn -e ""` was skipped, and the other statements committed

Found by a model tester, on real processes.

**Symptom.** With an empty variable in place of the debit, only the credit committed.

**Cause.** Arguments were handled like lines of input, of which blank ones are ignored.

**Fix.** That of [txn-execute-stores-further-lines-as-value](txn-execute-stores-further-lines-as-value.md), which refuses a blank argument before the first statement.

**Test.** `TestTxnExecuteRefusesBlankStatementAndLineBreak` in `e2e`.
