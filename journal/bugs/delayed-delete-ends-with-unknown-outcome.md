# A delayed delete on a full disk ended with an unknown outcome

- **Found by:** a model tester, as a regression of [the fix for large deletes](large-delete-exhausts-full-disk.md).
- **Symptom:** with timeouts of 2 and 5 s, every delete that waited too long for compactions returned an `*OutcomeUnknownError`.
- **Cause:** the client resends a commit after 1 s, and then cannot take a refusal as final, since another copy could still commit.
- **Fix:** at its lock deadline, a delayed commit that is not the first request of its context is aborted with a logged outcome.
- **Cost:** one record per such commit. An explicit `Commit` then returns `ErrNoCapacity`, which `Run` retries like an overload.
- **Test:** `TestResentDelayedDeleteIsAbortedWithLoggedOutcome` fails without the fix.
