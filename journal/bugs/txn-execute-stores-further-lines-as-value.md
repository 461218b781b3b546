# `txn -e` stored further lines as part of a value

Found by a model tester, on real processes.

**Symptom.** `txn -e` with the two lines `put alice 90` and `put zoe 110` stored the second line in the value of `alice`, and exited with 0. A trailing CR became part of a key or value. An empty `-e`, as from an unset shell variable, was skipped, and the other statements committed.

**Cause.** `runArguments` passed each argument to the parser of one line. Only standard input was divided into lines.

**Fix.** An `-e` that is blank or contains CR or LF is refused before any statement runs. Dividing it into lines was rejected, because a line break in an interpolated value would then run as a statement. The fix has no cost.

**Test.** `TestTxnExecuteRefusesBlankStatementAndLineBreak` in `e2e`.
