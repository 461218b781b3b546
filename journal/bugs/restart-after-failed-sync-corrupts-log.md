# A restart after a failed sync left a hole in the log

Found by a model tester, with ext4 on a thinly provisioned loop device.

## Symptom

One `fdatasync` of the log failed on each node. The nodes exited, were restarted without a reboot, and acknowledged more
commits. After a clean stop and a remount, none could start: `the group at position 86016 is corrupt or missing`.

## Cause

After a failed writeback, Linux keeps the pages in its cache and marks them clean. The restart read the failed group from
there, its own sync had nothing to write, and it appended behind a group that was on no disk.

By reading, the manifest had the same fault: `pebble.Open` deletes the inputs of a compaction whose record is only in the cache.

## Fix

Each start writes the log's last group and the manifest's last record again, and syncs them, before it appends or deletes
a table. Both writers stop at their first failure, so nothing earlier can be affected. The bytes are the same, so a power loss
during that write is harmless.

| Option | Verdict |
|---|---|
| `POSIX_FADV_DONTNEED` before reading | Not built. It is only advice, and macOS lacks it |
| `O_DIRECT` | Not built. Not every file system accepts it |

A hole behind which an earlier release has already appended is not repaired.

## Cost

Two small writes and one more sync per start.

## Tests

`TestGroupWithFailedSyncIsWrittenAgain` and `TestOpenRewritesLastManifestRecordBeforeDeletingFiles` fail with the fix disabled.
The reproduction passes. No real sync of a manifest was made to fail.
