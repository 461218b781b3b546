# A client's hello with a node ID counted as a node's

Found by a model tester, on real processes.

**Symptom.** After a hand-written hello with a reader certificate and node ID 7, `cluster init` failed for 11 s, and `node list` reported a refused peer.

**Cause.** Nodes also open connections of kind `client`, with their ID. Only the kind `peer` required the role `node`.

**Fix.** Every hello with a node ID requires that role.

**Cost.** None.

**Test.** `TestClientHelloWithNodeIDNeedsNodeRole` in `internal/transport`.
