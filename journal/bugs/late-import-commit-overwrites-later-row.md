# A late commit of an interrupted `import --overwrite` replaced a later row

Found by a model tester by reading, and reproduced in the simulator.

**Symptom.** A key's first row was on a stalled link when the import was interrupted. The resumed import wrote both rows of that key, and the late commit then restored the first.

**Cause.** A batch was one self-contained commit, which a leader executes whenever it arrives.

**Fix.** An overwriting batch flushes its writes before it commits. The commit then needs a context that has held the locks since before the interruption.

**Cost.** One more round trip per batch of up to 512 rows, only with `--overwrite`.

**Test.** `TestLateCommitOfInterruptedImportOverwritesNoLaterRow` in `admin/bulk`.
