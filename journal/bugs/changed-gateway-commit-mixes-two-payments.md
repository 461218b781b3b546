# A gateway `Commit` that was resent with another amount mixed two payments

Found by a model tester, on real processes.

**Symptom.** A payment of 30 had prepared on the payer's partition and waited on the payee's. Its caller sent 50 with the same token, and got `OK` for a debit of 30 and a credit of 50. After a complete commit, the changed request got `OK` without any effect.

**Cause.** A partition answered a `Commit` from its record, or replaced the waiting request, by the transaction ID alone.

**Fix.** A detached commit sends a digest of all its operations to every participant, which stores it in its record and its committed outcome.

- The home aborts a transaction whose prepare records have different digests, and a peer vote does not commit it.
- A prepared participant omits its participant list from the vote for a request with another digest. Clients of every release then ask the home, instead of counting the votes.
- A client that finds another digest in the committed outcome returns `ErrCommitted`.

Binding the digest at the home before any prepare would need no new format version. It was rejected, because it adds a round trip to every commit on several partitions.

**Cost.** It needs format version 3. A detached commit costs one SHA-256 of its operations, 9 bytes per record, and roughly 20 bytes per stored outcome, which loses its compact encoding. It has no further message. A commit from an earlier `CommitDetached` has no digest, and is not checked.

**Test.** `TestCommitsWithDifferentOperationsDoNotMix` and `TestChangedCommitOfCommittedTransactionIsRefused` in `internal/harness/sim`.
