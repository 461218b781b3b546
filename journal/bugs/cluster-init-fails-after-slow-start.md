# `cluster init` failed after a successful founding

- **Found by:** a model tester.
- **Symptom:** with thousands of partitions, the command exited with status 1 and a connection error, although the cluster was founded.
- **Cause:** a founder answers nobody while it creates its replicas, and that counted against `--timeout`, 5 s.
- **Fix:** the last step waits two minutes longer. So does its error if a founder dies just then.
- **Test:** `TestInitializeWaitsForFounderThatStartsSlowly` failed before the fix.
