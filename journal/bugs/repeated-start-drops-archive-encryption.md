# A repeated `archive start` ended the encryption

**Found by** a model tester, on real processes.

**Symptom.** After the destination of an encrypted archive was emptied, `backup archive start` without `--key-file` succeeded, and all rows were then written as plain text.

**Cause.** Only the destination's label enforced the key, and it was lost.

**Fix.** The command also compares with the record of the running archive, before it writes a label and again in the update. It refuses with the message that an intact destination gives.

**Cost.** None. The check is in the command, so the released command lacks it.

**Test.** `TestRepeatedArchiveStartKeepsEncryptionOfEmptiedDestination` in `e2e`, which fails without the check.
