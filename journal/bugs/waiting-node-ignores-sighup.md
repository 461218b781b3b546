# A node without data ignored SIGHUP

**Found by** a model tester.

**Symptom.** It kept its old certificate while it waited for its cluster.

**Cause.** The signal was read only after the start, and the waiting node had a fixed TLS configuration.

**Fix.** The server handles the signal from the first load of its certificates, and each dial takes the current ones.

**Cost.** None.

**Test.** `TestWaitingNodeReloadsCertificates` in `internal/server`.
