# One flipped bit in the manifest discarded all flushed rows

Found by a model tester, on real processes.

## Symptom

After a checkpoint, one bit of `state/MANIFEST-*` was flipped on a stopped node. It started without a warning, and served 0 of
1,001 acknowledged rows.

## Cause

Pebble takes any invalid record for a torn end of the manifest, and deletes the tables of all later records. The replica then
took its log, which began after the applied index, for one that predates a snapshot, and dropped it. A `state` directory that
was restored alone from an older copy had the same effect.

## Fix

- After each sync of the manifest, and before Pebble acts on it, its number and length go into the name of an empty file in `wal`
  (`internal/disk/syncmarker`). A start refuses a manifest that ends earlier. That covers the last record, a truncation and an older copy.
- A valid record after an invalid one is refused too. That check needs no marker, so it also protects a directory of an earlier release.
- If such a directory has lost the manifest's last records, and the log no longer has their entries, the replicas are
  [marked](readded-replica-drops-split-child-commits.md).

| Option | Verdict |
|---|---|
| A checkpoint number in the engine and in the log | Not built. It misses a lost snapshot or flush after the last checkpoint |
| Refuse every invalid record | Not built. A torn write after a power loss would need an operator |

The marker is a lower bound, and earlier releases ignore it, so it needs no format version and stays valid across a downgrade.

## Cost

One more sync of a directory per flush, compaction and snapshot.

## Tests

`TestOpenRefusesDamagedManifest` flips and cuts at every offset. It, `TestDamagedFiles` and
`TestOlderCopyOfLogOrEngineAloneIsRefused` fail without the fix. `TestOpenAcceptsTornManifestRecord` guards the other side.
