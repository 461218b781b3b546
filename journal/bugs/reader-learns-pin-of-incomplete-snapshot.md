# A reader could fail the creation of a named snapshot

- **Found by:** a model tester's lead, confirmed by reading.
- **Cause:** a creation without a time relies on ordinary pins with the snapshot's ID. Any role may unpin an ID that it knows, and the catalog showed the ID during the creation.
- **Fix:** a node omits the ID of an inactive snapshot for all roles that cannot administer. None of their calls needs it.
- **Test:** `TestOnlyAdministratorLearnsIDOfIncompleteSnapshot`.
