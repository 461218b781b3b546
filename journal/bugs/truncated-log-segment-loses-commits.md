# A truncated log segment was accepted

Found by a model tester, on real processes.

## Symptom

The active `wal/*.log` file of two cleanly stopped nodes was cut short. Both started without a warning, and the cluster served
50 of 100 acknowledged commits.

## Cause

The end of the chain of groups counted as the end of the log. The group that `Close` appends as a proof was cut off too.

## Fix

- A segment that is shorter than its initial capacity is refused. No crash can cause that, and the check also protects a
  directory of an earlier release.
- The log's end goes into the name of an empty file in `state`, every second while it grows, and in `Close`. A log that ends
  earlier is refused. That covers a zeroed end, a cut in a segment that had grown, and an older copy of a segment or of `wal`.

The extent file's name was not extended instead, because earlier releases parse it.

## Cost

One sync of a directory per second on a node that writes, outside the log's writer.

## Tests

`TestTruncatedLastSegmentIsCorruption`, `TestZeroedEndAfterPowerLossIsCorruption`, `TestDamagedFiles` and
`TestOlderCopyOfLogOrEngineAloneIsRefused` fail without the fix.
