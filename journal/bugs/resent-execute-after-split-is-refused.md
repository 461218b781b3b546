# An Execute that was resent after a split failed its transaction

- **Found by:** a model tester, as a regression of the check for abandoned statements.
- **Symptom:** A statement went first to a gateway that knew of a participant's split, and then to one that did not. `Commit` then failed with `INVALID_ARGUMENT`, in 21 of 30 attempts. No row was wrong.
- **Cause:** the first gateway sent the statement to all parts of the split participant, although it had no key there. The second gateway's token lacked that statement, which thus counted as abandoned.
- **Fix:** the parts receive a statement only if their parent would, so the recipients do not depend on a route cache.
- **Test:** `TestStatementThatIsResentToClientWithOlderRoutesCommits` fails without the fix.
