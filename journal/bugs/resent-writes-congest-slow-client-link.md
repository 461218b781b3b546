# Resent writes congested a client's link

Found by a model tester, on real processes.

**Symptom.** With 20 concurrent writes of 1 MiB on a link of 5 MiB/s, many failed, and an open transaction expired.

**Cause.** Each write was resent after 1, 3 and 7 s behind its own first copy. A renewal was sent only if a `Locate` was answered within 2 s.

**Fix.** A connection sends no further copy of a request that is large, or while its buffer has a backlog, until the node has answered a later request. The [ping of a silent connection](client-never-replaces-silent-connection.md) ensures that answer. A renewal goes at once to the cached leaders of all parts of its span, and again if the `Locate` finds another leader. Renewing only after the timeout of the `Locate` was rejected, since that uses up 2 s more of the 10.

**Cost.** If a node drops a large request on an idle connection, it is resent after 3 to 7 s instead of 1 s. A paused leader receives renewals.

**Test.** `TestLargeWriteIsSentAgainOnlyAfterNodeHasReadIt`, `TestRenewalDoesNotWaitForQueuedLocate`.
