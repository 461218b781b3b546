# Repeated Adds to one key were refused far below the limit

- **Found by:** a model tester.
- **Symptom:** 17 `Add`s to one value of 1 MB, or 40,000 to one of 500 bytes, failed with the limit of 16 MiB for changed values.
- **Cause:** the leader counted the value for each operation, also when the commit itself had just written it. Each operation also copied the value's suffix, so the count did bound real work.
- **Fix:** a stored value counts once. From the second write of a key on, its digits grow toward the start of one buffer, so the suffix is copied at most twice. Removing only the count would have let one commit copy over 100 GB on the event loop.
- **Cost:** one more lookup among the commit's writes per `Add`.
- **Test:** `TestRepeatedAddsCountAndCopyTheirValueOnce` fails without either half of the fix.
