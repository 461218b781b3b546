# A resent gateway commit credited the payee twice after a split

Found by a model tester, on real processes.

## Symptom

A payment of 30 committed during a latency spike, the payee's partition split, and the caller resent the commit. The payee got 60.

## Cause

A gateway sends operations to a partition without a context only if the home reports the transaction as undecided. The home gave the
result of a round to all waiting queries, also to those that had arrived after the round began, so `undecided` could follow an
acknowledged commit. The child had no record, prepared the credit again, and applied it once the home answered `committed`.

## Fix

- A round answers `undecided` only to the queries that preceded it. That also corrects `Inspect`.
- A participant that the home's committed outcome does not list discards its writes. A `Finish` that omits one of its record's
  participants is refused, so a client's list can neither apply nor discard them.

The second part is safe only if the list is complete. It has three sources, in this and in both earlier releases:

| Source | Why it is the union of the prepare records' lists, from the home's on |
|---|---|
| The home's round | It follows those lists |
| A vote of the other participant | Both records list exactly these two, of which one is the home |
| A client's `Finish` | Each of its participants has voted for the list that it was sent. A gateway checks that, and otherwise asks the home |

That union holds every write. A record lists the partition that its copy took for the owner of each key. That partition's record either
has the key, or is from a copy that knew of a later split and lists the child. No partition splits while it is prepared, so no two
listed records have the same key. An outcome without a list is that of a commit on the home alone.

The unlisted participant logs an ordinary abort, which needs no new format. Only the home answers for a transaction, and a gateway asks
it after any aborted vote.

| Option | Verdict |
|---|---|
| Copy the outcomes to the child | Not built. A split would copy a day of outcomes, and need a new format |
| Let a child ask its ancestors before a first request | Not built. It would depend on their availability |

## Cost

An inspection that arrives during a round can wait up to 100 ms for the next one. Each participant compares two short lists per `Finish`.

## Tests

`TestInspectionIgnoresEarlierRound`, `TestUnlistedParticipantDiscardsItsWrites` and `TestIncompleteFinishDiscardsNoWrites` failed before
the fix. The original case passes with both parts, and with only the second.

`TestResentCommitSeeds` sends each commit through several gateways while its keys move. With either part undone, as a planted bug, seed 166
or 5 failed. With both, 6,000 seeds passed, each of which requires both halves of every committed payment.
