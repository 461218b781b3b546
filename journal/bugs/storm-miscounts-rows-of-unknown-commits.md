# The storm reported surplus rows after commits with an unknown outcome

- **Found by:** a model tester, who drained a one-core node with 300,000 active transactions and twice its capacity of statements.
- **Symptom:** `bench storm` failed its verification in 2 of 2 runs, once with 710,073 statement rows instead of 690,239. That could have meant that aborted transactions leave rows.
- **Cause:** the benchmark compared one total, and expected no row of a commit whose outcome it had not learned.
- **Fix:** it counts the rows of each transaction. A committed one must have all, an aborted one none, and one with an unknown outcome either.
- **Rerun:** the same load verified, at 15% steal time. Of 9,259 commits with an unknown outcome, 5,869 had committed, with 17,311 rows, which the old check would have reported. No aborted transaction had a row. The slowest commit took 31 s, which is the known overload of such a drain.
- **Test:** `TestStatementRowsMustMatchEachOutcome`. It tests the new function, so only the rerun compares the two checks.
