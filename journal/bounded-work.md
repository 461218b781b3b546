# Bounded work per request and entry

## Problem

Only the encoded size of a request was limited, and that bounds neither its work nor its log entry. Three requests showed
it on real processes:

| Request | Result |
|---|---|
| 4,200 deletes of 1 MiB rows, with a snapshot open | The undo records exceeded Pebble's batch of 4 GiB. The entry was committed, so each replica crashed again at every start |
| `Get` and then `GetForUpdate` of 9,000 keys of 4,000 bytes | An upgrade was not counted as a new lock, so nothing escalated. The prepare record had 36 MB, the transport dropped it, and the partition committed nothing more |
| 20,000 conditions over 100 rows of 1 MiB | One turn of 28 s |

## Decision

The store meters its reads: the bytes of each value, and 512 per point read. Everything else uses that one number. A step
is 4 MiB. The leader measures before it proposes, and work beyond a step continues in a later turn or entry.

| Work | Bound |
|---|---|
| Undo records of a commit, and promotions inside it | The leader reads the replaced rows, up to one step. Beyond it, the writes go out as a spill directly before the commit or prepare. A prepare is always measured, since a pin can precede its outcome |
| Promotion and undo trim under a pin | The leader plans the entry's argument from the rows that it will read |
| Conditions, and lock tests against provisional writes | Steps. Conditions beyond the first step are sorted, so each key is read once |
| Scans, batched reads, the purge plan | End at a step. A scan no longer reads the values that it hides |
| `Add` | 16 MiB of values per commit and partition, now for credits too. Many additions wait while a promotion backlog would multiply their reads |
| A follower's backlog | 32 entries at a time, until a step is read |
| Locks | The lock table counts each owner's bytes by mode, so no path can miss them |
| Waiting, parked and committing requests | Counted from their arrival at the replica to their response |
| A Raft batch and a record of the node's log | 32 MiB of unapplied entries per leader |
| An entry | `submitBatch` logs nothing above 31 MiB, and steps down instead. The bounds above keep that from happening |

A commit of up to four writes is not measured, since it cannot exceed a step. A payment therefore reads nothing more.

## Options

- **A new promotion command that counts replaced bytes at apply.** It is simpler than a plan, but needs format version 2,
  and a mixed cluster would have had to refuse these transactions. Spills, `promote_bytes` and `trim_undo_count` mean the
  same to both builds, so the plan needs no format change.
- **A plan that only sums the first rows.** An unapplied commit can promote the first key, of 1 MiB, by itself. The same
  argument then covers 7,000 deletes. Keys with an unapplied writer are therefore left out of the sum.
- **Spilling, and then running the commit again.** A handoff between the two would evaluate conditions and additions
  against the commit's own writes. Both entries are proposed in one callback instead. That is also why additions are
  limited and not done in steps: their results cannot be spilled ahead of the commit.
- **Dividing a large log record.** A record replaces the entries from its first index on, so a crash between the parts of
  a checkpoint's record would lose acknowledged entries. The window bounds the record at its source.
- **Pacing the steps as bulk work.** Bulk work waits for a lagging follower, which can take as long as a snapshot.

## Entries that an earlier leader has logged

An entry that writes more than 64 MiB reaches the engine in parts. The state record of each part holds the position in the
entry. Writing the undo records ahead would have needed no position, but a credit is not idempotent. One ingested table
would be atomic, but needs the whole entry in memory. The record with a position starts with a byte that the earlier build
cannot decode, so that build stops instead of applying a credit twice.

An entry above the transport's limit has reached no other replica. At a start, it and all later entries become empty ones.
Truncating the log would not do: voters that restarted earlier refuse their vote to a log shorter than the one they saw.

## Wrong guesses

- The first measurement of a commit left out the transaction's own spilled writes. A commit that deletes them promotes them.
- Bounded entries do not bound a turn: a returning follower applied its whole backlog of small, costly entries at once.
  Leaving the loop over Raft's output was not enough either, since the replica's own responses scheduled it again in the
  same turn. Snapshots and recovery need all output carried out, so only the end of a turn may defer it.
- Upgrading locks in batches of 100 does not reproduce the oversized entry. A shared lock that is held at the moment of an
  escalation becomes a range, under which the later exclusive locks are new ones, and were counted.

## Results

Each figure is one run on a 32-core machine whose load average was up to 50.

| Run | Result |
|---|---|
| One node that the earlier build left crashing at every start, with 4,200 deletes | Served 16 s after the start, with a peak of 1,042 MiB. The snapshot had all 4,200 rows |
| Three nodes with a prepare record of 36 MB, restarted one by one with the new build | Commits resumed, also after the earlier build had restarted all three |
| The limits test, 12 rounds with 150 rows of 1 MiB per partition | Peak 570 MiB per node. The slowest of 18,846 small commits took 740 ms |
| The same, 1 round with 4,200 rows per partition | Peak 485 MiB. The slowest of 110,761 small commits took 444 ms. 60,000 conditions over 4,200 rows, twice, took 15 s |
| Payments per server core-second, alternately, 6 s each | 4,274, 4,250 and 5,306 before; 4,523, 5,345 and 3,717 after. The machine's load hides any difference |

With 4,200 rows per partition, the delete under a snapshot and a scan of the remaining rows took 37 s. Writing the rows
again then ran at about 7 MB/s, while small commits went on. The engine was backlogged: its compactions spent half their
time creating files, of which it had 4,500. The likely cause is that it sizes a table by the uncompressed values that it
refers to.

## Not bounded

A snapshot read of one key walks all its undo records from the time during which an earlier transaction stayed prepared.
That is normally milliseconds, but lasts as long as an outage of another participant that begins while the snapshot opens.
Only credits matter in that walk, but a record does not tell a credit of 0 from a put, so none can be skipped.

The bounds are per request. A turn still runs up to 512 requests, each of which may read a step.
