# Commit protocol

Problem: atomic commit across partitions in one replication round, with a definite answer
after any timeout.

A transaction is committed when all its prepare records are durable. The open questions
were who tells the participants, and when an outcome may be deleted.

## Who finishes

| Option | Locks held after the prepares | Cost |
|---|---|---|
| The home logs the outcome, then tells the others | 2 hops and 2 rounds | An acknowledgement and a later entry per transaction; connections between any two nodes |
| Participants tell each other | 1 hop and 1 round | Quadratic in participants; connections between any two nodes |
| The client tells each participant (chosen) | 2 hops and 1 round | None; servers talk across partitions only when a message is lost |

Only the third was built. Lock hold time decides how busy a read payee can be, and at 600
nodes it keeps server connections inside the copysets. The second was added later, only for a
transaction on two partitions that others wait for; see `locking-contention.md`.

## Deleting outcomes

Without per-transaction acknowledgements, a participant that was down for a day could ask
for an outcome that has expired, and could not tell a commit from an abort. A purge therefore
collects the partitions named by a batch of expired commits, and asks each once whether it
still has anything prepared that old. After that, "expired" can safely mean "aborted" to a
prepared participant.

## Checks at the leader instead of at apply

The first design checked for duplicates at apply, which costs a storage miss on all three
replicas. A serving leader has applied all earlier terms and knows its own proposals, so it
checks once, when it creates the context. An ID newer than the partition's newest recorded
one skips even that read.

## Splits

The first design fixed the participant list at the first send, so a commit that met a
split had to abort. Instead the parent stays a participant and its prepare record lists the
children; the home follows the union of the lists. Outcomes stay with the parent, and nothing
is inherited.

## A participant that does not exist

A raw `Commit` that named an absent partition stayed prepared for ever, since the home needs an
answer from each participant. The options were compared by counterexample:

| Option | Result |
|---|---|
| Abort a prepared transaction if the directory lacks a participant | Unsafe: the directory may be stale, and the commit acknowledged |
| Ask the metadata partition for the last allocated ID | A failed split leaves an ID without a partition, and commits would depend on that group |
| Refuse at once before the prepare | Safe, but aborts payments after every split |
| Wait for the route before the prepare, and abort durably after 2 s (chosen) | Safe, since an unprepared participant may always refuse |

The cost is that a commit which names a new child waits for gossip, with the locks that it has. In
`TestBackgroundCostIsFlat`, a split is known on 24 nodes after 0.08 s and on 200 after 0.12 s. The
home also refuses a `Finish` that lists an unknown partition, which would have blocked its purges.

## Failures found later

- Keep-alive by client session kept a context alive whose rollback had been lost, for as long
  as the client had any other transaction there. Keep-alive now names transactions.
- A cut between the leaders of two participants blocked resolution, although both had a
  quorum. Followers now relay such calls.
- A new leader waited 500 ms before its first sweep, so a partition that switched every 100 ms
  never expired or resolved anything.

## A lost context reported by a former leader

Finding 5 of `promise-check.md` inferred this, and the simulator confirmed it. A leader that resumes
from a pause serves until it hears of its successor. A gateway with a stale route sent it the second
statement of a transaction that was open on the successor, and it answered "context lost". That answer
now waits for a confirmation of leadership, so a former leader redirects instead. Each rebuild starts
one round trip later, with no log entry; the effect on failover times was not measured.

The reverse order remains: the former leader answers the first statement, and the context is lost with
it. Preventing that takes a quorum round in every transaction, or a lease. The abort is clean, and the
Go client rebuilds, so `docs/guarantees.md` counts it as a failover.

## Locks that lasted longer than 10 seconds

The same finding saw keys locked for at least 12 s. Its record does not say which of these cases
it was. The table has the simulated time from the start of an outage of 2, 8 or 15 s until another
write of the key commits, as the highest of five seeds.

| Case | Before, s | After, s |
|---|---|---|
| A statement times out while the leader has no majority | 10.0, 10.1, 15.2 | 2.1, 8.3, 15.2 |
| The same, and the majority was lost just after a seal | 12.2, 18.3, 25.2 | 2.2, 8.3, 15.2 |
| `Rollback` during the outage | 10.0, 10.1, 15.2 | The same |
| The same, after a seal | 12.2, 18.3, 25.2 | The same |
| Prepared, while another participant has the outage | 2.1, 8.1, 15.1 | The same |

A replica without a majority drops the client's rollback, which is sent without an answer. The context
then expires when idle, and a handoff's copy does not age. Without any outage, a lost rollback held its
lock for 13.4 s on a partition with 1.6 MB of open writes, 0.4 s between switches and links of 10 ms.

- After a timeout, the client's renewal task now repeats the rollback once it has located the leader.
  It does so only where a statement was answered, so an outage queues no more rollbacks than there were
  open transactions.
- Repeating every `Rollback` was rejected, since it doubles the messages of a common call for a rare case.
- Letting copies age was rejected. Renewals do not reach them, so an outage of 10 s after a seal would abort
  live transactions that now survive it.
- A prepared transaction must keep its locks, since the silent participant may have prepared too.

`docs/guarantees.md` now states the last three limits. An acknowledged release later replaced the first two
items; see [client.md](client.md#an-acknowledged-release).

## Rollbacks and abort causes that were lost

The independent check found that `Rollback` left its locks for 10 s after a split or a replica move, because a one-way
request sees no redirect. Repeating every rollback from the client would cost a round for each abort. Instead, a parent
forwards rollbacks to its children for 10 s after a split, and a node without the replica forwards them to the voters.

A payment that waited 11 s for a lock reported a lost context, although neither of its partitions had a new term. A wounded
context kept its cause for only 10 s, which a unit test reproduced. Renewals now extend that.
