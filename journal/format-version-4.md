# Format version 4 refuses programs of versions 1 and 2

## Problem

Version 3 (702112f) served the clients, commands and nodes of both earlier releases. Its manual listed wrong answers that needed such a program:

| Program | Wrong answer |
|---|---|
| A client of version 1 or 2 with a fast clock, after an accepted loss | A resent commit ran as a new one, and a payment could complete by half, unreported |
| A client of version 1 | Its scans could be inconsistent, and it checked only the cluster's name |
| A node of version 1 | It voted on an empty disk, admitted nodes of an earlier cluster, and refused no clone |

A node cannot repair these, since the missing check or field is in the other program. Serving them also kept a second path in commits, pins,
purges and recovery, which each new feature would have had to respect.

## Decision

Their programs are refused in the handshake. Their data directories and backups still open, and programs of version 3 keep working.

All releases use wire version 1, and none states its format version, so the handshake has to infer it:

- A client of version 3 requests a request ID base. One that neither does so nor states a version is refused, unless it addresses a node for a single query.
- A peer that states no version is accepted only while version 3 is active. That activation has already excluded the earlier builds.

| Option | Verdict |
|---|---|
| Keep serving them, and list the wrong answers | Rejected. A note is no fix |
| Raise the wire version | Rejected. It would refuse version 3 too, and end its upgrade node by node |
| Refuse them, and keep every reader of stored data | Chosen |

The price is that a cluster at version 1 or 2 must stop completely or upgrade through version 3, and that its clients must be rebuilt.

## What was removed

Lines are from `git show --numstat`, without generated code and documents. Tests include the harness.

| Commit | Removed | Code | Tests |
|---|---|---|---|
| 472203a2 | The version gates of leaders, `txn/replayable_commit.go` and `txn/membership.go` | +61 −379 | +24 −188 |
| bde5b67f | The unsafe recovery's support for such nodes | +3 −22 | |
| 673e8142 | The tests that ran such programs. It adds the refusal, and tests with stored data of each release | +114 −125 | +479 −959 |
| ed2ed8e3 | `Request.replayable`, whose number is reserved, and comments on absent fields | +26 −39 | |
| The one before this entry | The fallbacks for peers without an epoch, a mark or recovery counts, and the stored block of partition IDs | +27 −50 | +5 −97 |
| Net | | −384 | −736 |

`txn/membership.go` made the metadata leader refuse the cancellation of a decommission whose removal had begun. Its test failed after the deletion,
since it imitated the command of version 2. The commands of version 3 and later check that inside their compare-and-swap of the membership, so they
cannot reach the race. The test was deleted; `TestSuccessfulCancellationKeepsMember` runs the same race with the real command.

## What stays

| Code | Reason |
|---|---|
| Every `Apply` case, per-key outcomes, stored recovery counts, partial entries, log pages, backup readers | Stored data |
| The adoption of a cluster identity, and `ClusterRecord.has_accepted_loss` | A directory of version 1 has no identity |
| The lift of a restore without known losses | An interrupted restore of version 2 has stored none |
| Descriptors without `demoted`, and IDs and tokens without a cluster tag | They outlast the program that made them |
| An empty answer to `AcceptLoss` | The `partition recover` of version 3 fails without it |
| The presence of `RecoveryReply.marked` and of the recovery counts | A node of version 3 takes their absence for an earlier peer |
