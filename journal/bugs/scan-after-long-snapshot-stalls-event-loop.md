# After a long snapshot, each small scan stalled the loops

**Found by** a model tester.

**Symptom.** After 6 million writes under a snapshot, each empty scan delayed commits on another partition by up to 1.6 s, and leaders changed.

**Cause.** The end of the last pin restarts the trim at the partition's first undo record. Its iterator skipped the tombstones of all earlier trims, on every replica's loop.

**Fix.** A trim deletes a run of 128 or more records by one range deletion. It does the same for a shorter run that was slow to iterate, which hides accumulated tombstones. An iterator seeks past a range deletion in a memtable too. The replicated state is the same as before, so no format changes.

**Rejected.** One range deletion when the last pin ends would not help overlapping snapshots.

**Cost.** A clock reading before and after each visited record. Tombstones of an earlier release are skipped once more.

**Tests.** `TestUndoTrimLeavesFewTombstones` and `TestIteratorSeeksPastDeletedSpanOfMemtable`.
