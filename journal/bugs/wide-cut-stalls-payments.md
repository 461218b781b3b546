# Opening and closing a wide snapshot stalled payments

**Found by** a model tester. The fix of [snapshots under clock skew](backup-has-credit-without-earlier-debit.md) had caused the stall at the opening.

**How it showed.** On four cores, payments took 0.4 s while a backup of 6,000 partitions opened, and 3.3 s with 30,000. They also took seconds at its end.

**Cause.** The hold and the release each sent a message to every partition, and every release logged an entry while other partitions still held. At the end, the client sent all unpins at once, and payments queued behind their entries.

**Fix.** The leaders of one event loop form a group, which one message holds and one releases. The hold reports the clock that the pending proposals will reach, and the release sets a lower bound for timestamps in memory, so neither waits for the log. The entries that prove leadership follow afterwards, 32 per loop at a time. Unpins are paced in the same way. Shared attempts and turns are gone.

**What failed.** With a survey of each partition, and entries in the urgent class, 32 concurrent snapshots delayed a simulated payment by 1.8 s. One survey now adds all pinned leaders of its loop, and the entries have the class of new requests.

**Cost.** An opening takes two more round trips.

**Tests.** `TestWideSnapshotDelaysPaymentsBriefly` and `TestClosingWideSnapshotDelaysPaymentsBriefly` failed before the fix.

**Result.** With three nodes and eight payers on four cores of a busy machine, the slowest payment during an opening took 68 to 841 ms at 6,000 partitions, and 399 and 471 ms at 30,000. Those two openings took 13 and 21 s. A third had not ended after about two minutes; see [its causes](wide-snapshot-does-not-open.md). At the end of a snapshot, the slowest payment took 128 to 347 ms at 6,000 partitions, and still 1.1 s at 30,000.

## The remaining stall at the end

**Cause.** A batch of unpins waited only for a quorum, and for at most 100 ms. Each unpin is followed by a trim of undo records, so the slowest node collected over 10,000 peer messages, behind which payments queued. The client's repeated unpins also waited in that queue, timed out, and probed the followers.

**Fix.** After a full batch, a loop pauses for three times the latency of its unpins, up to a second. A partition with 256 waiting unpins does not wait, so it [stays below its limit](paced-unpins-exhaust-snapshot-limit.md). The client repeats its unpins after 2 ms per partition, and as far apart.

**What failed.** The client's change alone left payments of 1.7 s. A pause within the 100 ms sufficed on five cores, but left 4.8 s on two.

**Cost.** On saturated nodes, the pins of 30,000 partitions last for tens of seconds after `Close`. A lost unpin of such a snapshot is repeated after one to two minutes.

**Tests.** `TestFullUnpinBatchPausesOnlyPartitionsWithFewUnpins` and `TestRepeatedUnpinsFollowOneWayCopiesOfWideSnapshot` failed before the fix.

**Result.** With 30,000 partitions on two cores, the slowest payment after `Close` took 753 ms. The [collection of replica statuses](status-collection-stalls-event-loop.md) caused further stalls.

**Still open.** With three nodes on a busy machine, the slowest payment during an opening and closing took 0.6 and 1.0 s with 30,000 partitions on four cores, 1.1 s on two, and 62 ms with 3,000 on two. The number of replicas per node has no documented limit, so this is the known issue `wide-snapshot-delays-payments`.
