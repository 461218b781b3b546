# The destination is the truth about an archive

**Problem.** The archive relied on one invariant: stored progress never exceeds what the destination holds. That fails in both directions. The record can be rolled back, by a recovery of the metadata partition or with all volumes, and the destination can lose objects. Model testers showed mixed histories, hidden commits, and a `--keep` that deleted the only usable base copy.

**Decision.** The coordinator checks the destination before it resumes, while it reports, and before it deletes. The nodes have no secret key, so all checks use names only.

- *History.* Before each log object, a task writes an empty object whose name has the span and a hash of its commits' timestamps, IDs and keys. A new coordinator starts no writer until one task has read the feed again for all spans above the stored progress, and has found no later generation. A mismatch ends the feed.
- *Objects.* One task lists what the stored progress relies on. A loss starts a generation on the same feed, so an older base copy can still roll forward.
- *Deletion.* The task lists the remaining base copy first.

| Option for the history | Why not |
|---|---|
| A new base copy whenever the destination is ahead of the record | It is ahead after every failover |
| The digest or the predecessor in the log object's name | The commands and nodes of format version 4 compute that name, and would call the archive damaged |
| The digest inside the object | The nodes cannot decrypt it |
| Each log task checks its own shard | A shard without a mismatch would continue, and complete the other half of a lost payment with nothing |
| A replicated intent before each upload | A commit of the metadata partition per object, and a round of lag |
| A hash of the changes too | Their order and the bounds of range deletes depend on the splits since, so it could report a false mismatch. [A sum of their keys](bugs/rollback-of-half-payment-keeps-archive-digest.md) does not |

A base task now writes its manifest only once the shard's log has passed its pieces. Otherwise a piece could hold lost commits that no digest covers. A new generation also checks its predecessor's spans, since a base copy can be due at once after a rollback.

**Cost.** Twice the uploads of a log, and about three listings per shard every 5 seconds in a small archive. The pause is 20 times the shorter of the last two listings, so a large archive notices a loss later. A new coordinator reads a few seconds of the feed before it starts tasks. The nodes need the permission to list.

**Not covered.** Damaged content, and losses in older generations, still need `backup verify` (`TestKnownIssueNodesMissDamagedContentOfArchive`). The nodes would have to download the whole archive periodically, with a further checksum for encrypted objects, and could not replace an older generation. Spans that a node of format version 4 wrote have no digest. A rollback of data partitions to before the stored progress needs [their forks](bugs/rollback-while-timestamps-are-ahead-mixes-archive.md).

**Check.** `TestArchiveRestoresOnlyRecordedInstantsUnderFaults` injects nine kinds of fault in a seeded order, on real processes, and restores the instant after each commit. The tasks use goroutines and real I/O, so they are not in the simulator. With the default seed it fails without the comparison of digests, without the check for a later generation, without the listing of objects, and with the raw clock in either direction. The half payment and the deletion before a damaged base copy have unit tests instead, since three nodes cannot arrange the first, and the second depends on timing.

Seed 2 with eight rounds, 72 faults on 24 clusters, found nothing more. The predecessor's check and the order of a manifest have their own tests, `TestGenerationAfterRollbackDoesNotContinueLostLog` and `TestManifestFollowsLogOfItsPieces`, which fail without them.
