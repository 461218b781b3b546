# Many small commits of deletes exhaust a full disk

- **Found by:** a model tester.
- **Symptom:** Another program left 2 MiB of a single node's 2,000 MiB. 128 callers each applied 600 deletes of 1,000-byte keys. In 2 of 3 runs, free space stayed at 7 to 12 MiB, also after a restart. With 8 callers, or 200 keys per call, space returned.
- **Likely cause:** Records of up to 256 KiB do not count as spills, and nothing bounds their sum before the engine reports a backlog.
- **Fix:** Not attempted.
- **Test:** `TestKnownIssueSmallRecordsOfDeletesHaveNoBound` shows the missing bound, as an expected failure.
