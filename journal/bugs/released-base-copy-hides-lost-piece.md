# In a base copy of the release, a failed task's piece hid a lost one

**Found by** reading the limits of [the references](../archive-destination-is-truth.md), and reproduced in a unit test.

**Symptom.** The nodes counted the pieces of a manifest without references. A piece that a failed task had left made up for a lost one, so `--keep` deleted the only usable base copy.

**Fix.** Without references, a node reads the manifest. If that is encrypted, it deletes nothing on the strength of that base copy, and takes a new one once format version 5 is active. The old one stays restorable.

**Cost.** An encrypted archive takes one base copy after the upgrade. `--keep` deletes nothing until that one is older than the retained period, so the archive can reach twice its size once.

**Tests.** `TestBaseWithoutReferencesKeepsEarlierGenerationsAfterLoss`, and `TestEncryptedBaseCopyWithoutReferencesIsReplaced` in `e2e`.
