# `node wait` failed at once while all endpoints were starting

- **Found by:** a model tester's lead.
- **Cause:** a starting node closes connections, and `Connect` fails once all endpoints have failed.
- **Fix:** the command repeats a refused or closed connection until `--timeout`, and prints the reason. Other errors, such as a wrong certificate, still end it at once.
- **Cost:** a wrong port takes 30 s to fail, with a line every 5 s.
- **Test:** `TestNodeWaitOutlastsStartOfAllEndpoints`.
