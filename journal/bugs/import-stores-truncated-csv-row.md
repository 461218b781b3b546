# `import` stored the truncated last row of an interrupted CSV export

Found by a model tester, on real processes.

**Symptom.** An export that got SIGTERM ended within a value. `import` stored its first digits, and exited with 0.

**Cause.** A row may omit the `encoding` field, and the last one its line ending, so a prefix of a row was a valid row. A base64 row that was cut after its second comma was stored undecoded.

**Fix.** Under the header that `export` writes, a last row without a line ending is refused if it is the prefix of another row: if it lacks the third field, or if that is empty and both others are valid base64. A file with two columns has no such evidence, and is accepted as before.

**Test.** `TestTruncatedExportYieldsNoChangedRow` in `bulk/rowfile` reads every prefix of an export.
