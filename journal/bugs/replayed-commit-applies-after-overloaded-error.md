# A replayed commit took effect after an `*OverloadedError`

Found by a model tester, on real processes. The manual had listed it as a limit.

## Symptom

A proxy delivered each commit again after 2 s. All 2,458 commits that had returned an `*OverloadedError` then took effect.

## Cause

A client takes the refusal of its only copy as final, and a node remembers nothing of a refusal. The same held for a late request, a
full loop or disk, and a missing permission.

## Fix

`transport.ReplayFilter` drops a commit whose request ID the connection has already received. Every released client counts its IDs up,
so this protects them too. A new client also counts from a random base in the handshake's reply, which exposes a replay on another
connection. Earlier releases ignore both new fields of the handshake.

A replay of a released client's commit on another connection has the bytes of a client that has reconnected and resends, so only a
record of the refusal tells them apart. For a connection without a base, the leader therefore logs an abort before each refusal that
the client may take as final (`internal/txn/replayable_commit.go`). Remembering refused IDs in the leader was not built, since that
would end with the term.

## Cost

The ID in each request and response has 9 bytes instead of 1 to 4. The filter has 16 bytes per connection.

For a released client, each refusal of a one-shot commit, or of any commit for a full disk, takes a log entry and a replication round.
Clients of format version 1 have no permits, so their overload costs the cluster more than before; that was not measured. A commit that
such a client would have resent after the refusal aborts retryably. Once half of a disk's reserve is used, the commit gets no answer beyond [a rate](exhausted-disks-leave-released-commits-unanswered.md),
and ends with an unknown outcome.

## Tests

`TestReplayedCommitIsDropped` in `internal/server` failed without the filter. After the fix, none of 4,676 refused commits of the
original case took effect. The simulator had exempted these commits from duplication. It now duplicates them, and passes them through
the same filter. With the filter undone, as a planted bug, seed 8 of `TestReelectionSeeds` failed.

`TestRefusedCommitOfReleasedClientIsNotExecutedOnAnotherConnection` failed without the logged refusal.
