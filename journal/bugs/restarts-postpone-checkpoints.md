# Each restart postponed the checkpoint

Found by a model tester, on real processes.

## Symptom

With small commits, and a restart after every 25,000, the log grew by 96 MiB per round until the disk was full.

## Cause

A start took the position of the last checkpoint to be the end of the log minus the bytes of its records. Positions also count
the padding of each sync to 4 KiB, which is nearly all of such a log.

## Fix

The log reports the position of its oldest group, and the distance to the next checkpoint counts from there. A checkpoint at
every start was rejected, since it would add a flush to each restart. One at low space would free little, since the log keeps
its dropped segments for reuse.

## Cost

None.

## Tests

`TestRestartKeepsTheProgressTowardACheckpoint` fails without the fix. `TestReplayPositionIsThatOfTheOldestRecord` covers a
truncated log.
