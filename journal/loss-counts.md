# Loss counts: outcomes after an accepted loss, without clocks

## Problem

After `partition recover --accept-loss`, a missing record proves an abort only for a transaction that followed the loss. Nodes decided that by an ID's start time, the age of a commit's first copy, and a prepare timestamp. With clocks an hour ahead, two simulator tests showed an acknowledged commit that read as `aborted`, and a lost vote that was prepared again ([earlier attempts](bugs/fast-clock-lost-commit-reported-aborted.md)).

## Design

A partition's loss count is 0 until a recovery has lost data, and from then on its number of unsafe recoveries. It needs no new descriptor field. A later lossless recovery raises it too, which can only turn an answer into `expired`.

A client fixes each participant's count before the first commit request. Commits, tokens, prepare records and the queries between participants carry the counts. `internal/txn/records/loss_counts.go` lists and enforces the four invariants. A client's status query has only an ID, whose tag already depends on the home's count.

| Case | Decision |
|---|---|
| A split | The child inherits its parent's count, in the descriptor and in the client. A descriptor from after a split gives no count for the span before it: a later loss of the parent would hide the child's first one |
| A participant that only a gateway's `Commit` adds | The token lacks its count, so two copies may differ. If the count is not 0, the home prepares first, and only a copy with the counts of its record continues |
| A client with a stale route | A statement is admitted, and its answer has the route. A commit is refused without a log entry. If no other copy can have reached a leader, that is a definite abort, and a one-shot commit whose ID nobody has asked for is repeated with a new ID. Redirects and failed dials now say that their copy was not executed |
| An open context on the home | It no longer proves that an ID with an old tag follows the loss, since a delayed first statement can create one |
| A client of format version 3 | `copy_age.go` keeps the clock checks. The leader takes the record's counts from its directory, so queries between participants are exact for these clients too |
| A node of format version 3 | It ignores the new fields, and still gets the copy age. Records and queries had counts only once version 4 was active, which [was needless](bugs/lost-commit-is-aborted-before-format-4.md) |
| A gateway of format version 3 | It drops the token's counts together with their flag, so the transaction continues as one of that version |

Start times before the loss still expire. That comparison can only yield `expired`, or refuse a commit that has no record. It is the expiry: a loss advances the partition's expiry timestamp to `LostBefore`.

## Cost

Without a loss, a statement or commit has 3 more bytes, for the flag that distinguishes "all counts are 0" from an earlier client. No log entry grows, and no list is allocated. A gateway looks up one more route per participant. This was not timed.

After a loss, a gateway's commit that adds such a partition takes two replication rounds instead of one, for good. A client that has not heard of the loss, and whose first copy went into a dead connection, gets an unknown outcome once. The age comparison let that commit succeed. Seed 36 of `TestDroppedSplitSeeds` shows it if the last put uses the client from before the loss. Its error blamed the clock, but the run fails at the same instant with `PrecedesLoss` and the expiry check disabled, so the message now names the loss.

## Rejected

| Option | Why |
|---|---|
| Exempt the first copy of a commit | A delayed first copy can follow the loss of the abort record that refused it, while its client holds the other vote |
| Compare the copy's age with the replica's uptime | The age omits the time in the network, and the time for which a machine was suspended |
| Put every nonzero count into the token at `Begin` | The loss of thousands of partitions would exceed its 64 KiB |

## Tests and wrong guesses

`TestLossCountSeeds` loses a partition during payments of all kinds, with fast clocks and splits. It finds a planted violation of each invariant within 82 seeds, and 3,000 seeds passed. On the way:

- It showed that a gateway's `Rollback` with the answer `expired` left the locks on other partitions until the timeout. It now releases them.
- Its first checker forbade every second execution of a lost vote. A copy of a detached commit may take effect as a whole if the home had no record, since no answer precedes it.
- The repetition of one-shot commits first missed routes that lacked a split too. It then covered transactions that were open during the loss, which must end with an error; two existing tests showed that.
- The recovery's second read omitted a prepared payment of a fast client. It now uses the record's counts (`TestSecondReadListsPreparedPaymentOfFastClient`).
- `partition recover --report` omitted it too, by its start time, and now also uses the counts (`TestRepeatedReportListsPreparedPaymentOfFastClient`).
- A commit without participants panicked for one revision, because `TestSeeds` had not been run.
