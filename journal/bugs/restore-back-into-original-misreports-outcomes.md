# A backup returned to its original cluster through a second one

**Found by** a model tester who tried the fix of [a restore into the same identity](restore-into-same-identity-misreports-outcomes.md).

**How it showed.** A backup of one cluster was restored into a second, and a backup of that into the emptied first. A payment was then `committed` without its effects, or was applied twice.

**Cause.** The restore compared only the identity of the backup's direct source.

**Fix.** At format version 3, a restore stores the tags of all sources in each partition's restore boundary. A backup reads them from there, since its role may not read the metadata, and lists them in a manifest of version 3. A restore refuses each of them. Other backups keep version 2.

Restores before format version 3 have recorded no source, so those chains cannot be recognized.

**Test.** `TestRestoreRefusesEveryEarlierSourceOfBackup` failed before the fix. The reproduction passes.
