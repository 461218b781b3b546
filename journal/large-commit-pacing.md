# Payments beside large commits

**Problem.** Twenty concurrent commits of 70,000 `Add`s delayed payments on other keys by seconds. The guess was
the single turn that applies each entry. Timing every callback of one run showed that to be a fifth of the leader's long callbacks:

| Work on the leader | Count above 15 ms | Total | Longest |
|---|---|---|---|
| Steps of 4,096 operations, ahead of new requests | 358 | 7.9 s | 57 ms |
| Applying an entry and releasing its locks | 20 | 3.3 s | 236 ms |
| Comparing a resent commit with `proto.Equal` | 72 | 3.1 s | 75 ms |

Three nodes and the driver shared three CPUs of a busy machine. The driver is that of
`e2e/knownissues/testdata/large-commits-delay-payments`.

| Change, cumulative | Slowest payment beside 20 commits | p99 beside payrolls of 70,000 rows on 16 partitions |
|---|---|---|
| None | 1.6 to 3.8 s, and once 7.9 s | 154 to 305 ms |
| Compare encodings | 2.6, 4.1 s | |
| Steps of 1,024 operations | 0.73, 1.06 s | 172 to 233 ms |
| Log large outcomes in turn | | 129 to 197 ms |
| Steps as bulk work | 0.62 to 1.09 s | 87 to 172 ms |

Five times as many payments complete beside the 20 commits, and a payroll takes about a fifth longer. Bulk steps
were once rejected because a slow commit was aborted after 2 s; an executing commit is now awaited.

**No gain.** On 150 partitions, each part of the payroll is below a step, and p99 stays near 150 ms. Queueing
large commits as bulk work from their arrival changed nothing measurable, so it was dropped.

**Eight commits on 1,024 partitions that wait for a lock.** The slowest payment took 2.7 s in one run before
subscriptions, and 0.79 to 1.4 s with them. A flush then encoded thousands of prepare records in 0.3 s, since the write
buffer did not count them. Counting the wide ones gives 0.47, 0.52, 0.58 and 1.0 s. The rest is quadratic in the participants.

**Not done: applying one entry in steps.** Commit 50f2f991 has a draft, `journal/drafts/stepwise-apply.patch`. Of the
115 ms that one such entry takes on the leader, it would divide 56 (writes and flush), but not the decoding or the
50 ms that release locks. It makes a half-applied entry an ordinary state of the engine, which every copy of rows
(Raft snapshots, archives, unsafe recovery) would have to exclude, or an `Add` could apply twice. One commit of 70,000
writes therefore still delays payments by about 0.18 s.

Staging such a commit as intents would let payments on its partition pass it, which steps of one entry do not. It was designed, and not built. It needs
intents that are `Add`s, which every read and a new leader's reservations must sum, and a new format. The release of the locks would still be one callback.

**Not done: the path of large transactions.** Spilling a commit above some size needs no format, but fails for these reasons, from reading the code:

- An intent is a put, so each `Add` would need its key's exclusive lock. A payroll would then stop the payments of its accounts for its whole duration, and a feed would lose the deltas.
- A switch between two spills makes the successor execute the commit from its beginning. It would read its own intents, and so add twice or fail its own `Insert`.
- Proposing all spills with the commit, as `planCommitWrites` does, avoids that, but only for puts and deletes. The locks are still released in one callback.
