# A late commit of an interrupted `import --overwrite` replaced a later row

Found by a model tester by reading, and reproduced in the simulator.

**Symptom.** A key's first row was on a stalled link when the import was interrupted. The resumed import wrote both rows of that key, and the late commit then restored the first.

**Cause.** A batch was one self-contained commit, which a leader executes whenever it arrives.

**Fix.** An overwriting batch flushes a delete of each key, and sends the values with its commit. The commit then needs a context that has held the locks since before the interruption.

**First attempt.** It flushed the values. A model tester found that each full batch then spilled, so no partition could split during the import, which also took twice as long. `TestOverwritingBatchesDoNotSpill` shows that.

**Cost.** One more round trip per batch of up to 512 rows, only with `--overwrite`.

**Test.** `TestLateCommitOfInterruptedImportOverwritesNoLaterRow` in `admin/bulk`.
