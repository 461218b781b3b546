# A crash left temporary files in the data directory

- **Found by:** reading.
- **Symptom:** `wal/.origin.json.*` stayed for good after a crash during its update. So could the temporary files of `identity.json`, `founding-digest` and `processes.json`.
- **Cause:** each atomic write has a random name, and nothing listed them.
- **Fix:** the holder of the lock that excludes their writers deletes them: a start for the last three, and each update for the first.
- **Cost:** one listing of `wal` per update.
- **Test:** `TestStartDeletesTemporaryFilesOfCrashes` fails without the fix.
