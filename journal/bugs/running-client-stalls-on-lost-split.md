# A running client could not reach the range of a lost split

- **Found by:** a model tester, on real processes (2 of 2 runs, and 1 of 108 random rounds).
- **Symptom:** Node 1 is down, a partition splits, and a client uses both halves. Nodes 2 and 3 lose their disks, and `partition recover --accept-loss` resumes the parent unsplit. That client's calls on the child's range still time out after 60 s, and a new client works. After another split made the range generations equal, a read was refused with "key is outside partition". No wrong data was seen.
- **Cause:** The router's cache assumed that ranges only split. It ended the parent's span at the lost child's start, and skipped a descriptor with an equal range generation.
- **Fix:** A descriptor with a later resumption clock removes from the index the partitions that start in its range, and keeps delayed responses from adding them again. If a node has no route of a cached partition, the client asks it for that partition's start key. A resumed leader adds its route to an `INVALID`, which reveals a different range with an equal generation. Reads and pins continue at the new partitions. A transaction aborts, or asks its home if it has sent its commit, and never adds a participant that overlaps another.
- **Rejected:** Ordering descriptors by their resumption counts. That of a partition with a new ID starts at 1, so a stale parent could discard a live child.
- **Nodes:** Their directories lack the mistake: `isSuperseded` refuses a resumption over a partition that a directory knows. Their gateways use the router.
- **Cost:** One more route query after a node has reported no route. A released client still needs a restart. A client's first commit after the loss can have an unknown outcome, since its ID has the tag from before the resumption.
- **Tests:** `TestClientReadsKeyAfterLostSplit`, `TestClientScansAfterLostSplit`, `TestTransactionAcrossLostSplitHasNoEffects`, `TestTransactionAddsNoParticipantThatOverlapsLostSplit` and `TestStatusOfCachedHomeIsExpiredAfterLostSplit` fail without the fix.
