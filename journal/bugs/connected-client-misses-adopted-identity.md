# A connected client missed the adopted identity

**Symptom.** A Go client connected to data of format version 1 before the activation. Afterwards its rolled-back transactions still had the status `expired`. Commit 702112f answers `aborted`.

**Cause.** A missing record proves an abort only for an ID with the cluster's tag, and a client learns the identity only in a handshake.

**Fix.** Once a node has the identity, it closes such a connection at its next statement or commit, which the client resends. Transactions that have their ID by then still lack the tag.

**Rejected.** Closing all such connections at the adoption failed administrative calls to a node, which are not resent.

**Test.** `TestConnectedClientLearnsAdoptedIdentity` in `e2e`. Its first form passed without the fix, because an open context also proves an abort.
