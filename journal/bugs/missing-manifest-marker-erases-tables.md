# A start without one empty file deleted all tables

Found by a model tester, on real processes.

## Symptom

A node started once without `state/marker.manifest.*`, as after a copy that skips empty files. It deleted 34 of 34 tables and
blob files, and then refused to start. Putting the file back did not help.

## Cause

Without the marker, `pebble.Open` creates a new database and deletes every other file as obsolete. The node compared the
engine with its log only afterwards.

## Fix

A start has two phases. The first changes nothing: it checks the markers, the manifest and the files that it lists
(`internal/disk/engine/pebble_check.go`), reads the node's records through a read-only database, and checks the log against them.
Only then are the log and the engine opened for writing. Tables without one of Pebble's two markers are refused.

A test with a power loss before every write found a second way to that state. Pebble creates a manifest, creates its marker
and deletes the old marker under one sync of the directory. The test's file system may keep any subset of those changes,
and kept a marker without its manifest. The engine syncs the directory between the steps. This was not seen on ext4.

## Cost

A start reads the manifest three times instead of once. The first change of the manifest after a start has two more syncs.

## Tests

`TestOpenRefusesMissingOrTruncatedFile` and `TestDamagedFiles` fail without the fix. `TestOpenAcceptsEveryPowerLoss` failed
without the additional syncs.
