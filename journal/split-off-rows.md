# Old rows of split-off ranges

A replica that has missed a split holds rows of partitions that it does not belong to. Its removal
[deleted the last copy](bugs/lost-child-ignores-removed-replica-of-parent.md) of a lost child.

| Option | Verdict |
|---|---|
| Keep the whole replica until each range of its span has answered | Chosen. It needs no new stored state. The replica keeps its claim, so its node gets no other replica in that span meanwhile. That lasts only while some range has no reachable copy at all |
| Split the replica locally, and treat each part as a removed replica of its child | Not built. Such a state is no prefix of the child's log, and would be taken for one if the child moved to the node |
| Delete the replica, and keep its rows without a claim | Not built. It blocks nothing, but needs a stored record of ownerless rows, whose deletion races with snapshots on other loops |

Any member with state answers, without a quorum, since its rows are newer. An answer counts for
5 seconds. Otherwise a range could answer, lose its disks while another is awaited, and still be deleted.

A recovery gives the rows to all lost ranges of the span in one request, and deletes the replica in the
same batch. It differs from that of a parent together with its children, because the parent's log continues elsewhere:

- No unapplied entry is applied. The parent may have replaced it, and have reported an abort.
- The rows are dated before the replica's oldest prepared transaction, which is discarded, although the parent may have committed it.
- The parent's record of a later commit does not show that the child has its rows, so the report says `unknown`.

A voter, or a demoted one, does not wait before it accepts a snapshot. Its partition may need it for a
quorum, and a recovery could not delete its state without risking that partition's commits for the
sake of stale rows. The child then resumes empty, and the report says so.

## Verification

`model/removal.pml` has seven planted bugs, and `TestSplitOffRowsSeeds` has seven more.

Wrong guess: that a replica loses its rows only to a newer descriptor or a snapshot. The model assumed
so, and 9 of the first 83 seeds failed. A replica that moves back gets the retained log, applies its own
earlier removal, which precedes the split, and deleted itself. The rule now uses the newest known descriptor.
