# Opening and closing a wide snapshot stalled payments

**Found by** a model tester. The fix of [snapshots under clock skew](backup-has-credit-without-earlier-debit.md) had caused the stall at the opening.

**How it showed.** On four cores, payments took 0.4 s while a backup of 6,000 partitions opened, and 3.3 s with 30,000. They also took seconds at its end.

**Cause.** The hold and the release each sent a message to every partition, and every release logged an entry while other partitions still held. At the end, the client sent all unpins at once, and payments queued behind their entries.

**Fix.** The leaders of one event loop form a group, which one message holds and one releases. The hold reports the clock that the pending proposals will reach, and the release sets a lower bound for timestamps in memory, so neither waits for the log. The entries that prove leadership follow afterwards, 32 per loop at a time. Unpins are paced in the same way. Shared attempts and turns are gone.

**What failed.** With a survey of each partition, and entries in the urgent class, 32 concurrent snapshots delayed a simulated payment by 1.8 s. One survey now adds all pinned leaders of its loop, and the entries have the class of new requests.

**Cost.** An opening takes two more round trips.

**Tests.** `TestWideSnapshotDelaysPaymentsBriefly` and `TestClosingWideSnapshotDelaysPaymentsBriefly` failed before the fix.

**Result.** With three nodes and eight payers on four cores of a busy machine, the slowest payment during an opening took 68 to 841 ms at 6,000 partitions, and 399 and 471 ms at 30,000. Those two openings took 13 and 21 s. A third had not ended after about two minutes; its cause is unknown. At the end of a snapshot, the slowest payment took 128 to 347 ms at 6,000 partitions, and still 1.1 s at 30,000.
