# A partition that could not commit was listed as `serving`

Found by the [enumeration of fault sequences](../fault-sequences.md), in the simulator. Reading the code gave the second case.

## Symptom

One of five voters was dead, and two had restarted, one of them before the current leader's term. Nothing committed, and `partition list` said `serving`. It also did while a needed voter's appends were lost.

## Cause

The leader counted each healthy voter, unless that had sent it a recovery probe in this term. A recovery does not repeat a probe that was answered.

## Fix

The status follows the acknowledgements. A follower does not count while it lacks committed entries and is far behind, as each is until its first acknowledgement of the term, or once it has lacked entries for 3 s without progress.

## Cost

A partition is `unavailable` during a catch-up that its commits wait for. An idle partition whose appends would be lost is `serving` until 3 s after its next entry.

## Test

Both cases of `TestPartitionThatCannotCommitIsNotListedAsServing` fail without the fix.
