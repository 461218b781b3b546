# A commit kept a row that its own range delete had removed

- **Found by:** a model tester.
- **Symptom:** a transaction called `Put(k)` and then `DeleteRange` over `k`, which travel in one statement. With a late response and a planned switch, `k` existed after the commit.
- **Cause:** the mark that a statement's mutations are buffered was not part of the handoff. The new leader buffered those of the copy again, over the delete. The copy's own delete would have undone that, but the next request replaced it while it waited for its page.
- **Fix:** the mark is part of `requestEffects`, which a handoff, a split and a declined switch all carry. [The deleted page](resent-limited-delete-exceeds-limit.md) is there too, so a copy has nothing left to do. This also covers a late copy of a gateway's `Execute`, with which a model tester later showed the same after a split, without a switch.
- **Rejected:** sending mutations and a range delete in separate statements would not protect released clients.
- **Cost:** none beyond that entry's.
- **Test:** `TestCopyOfStatementDoesNotUndoItsRangeDelete` fails without the fix.
