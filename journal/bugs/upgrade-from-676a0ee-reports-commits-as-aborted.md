# Beside commit 676a0ee, committed transactions were reported as aborted

**Found by** a model tester.

**How it showed.** In a cluster of 676a0ee, one node was upgraded and led a partition. After a replica move to an old node, or after a downgrade, `txn status` answered `aborted` for 20 of 20 acknowledged commits.

**Cause.** Blocks of outcomes were added to format version 2 after 676a0ee had already activated that version. That build reads only outcomes with a key of their own.

**Fix.** There is a format version 3, and blocks are written only once it is active. Every member first stores the version in `identity.json`, so 676a0ee then refuses the directory. At version 2, outcomes have their own keys, which both 676a0ee and the release b5b7aaa read. Blocks that b5b7aaa has written are read at any version.

**Why 676a0ee is not refused earlier.** It was no release, and refusing it at once would be simpler. But its handshake, its pings and its checks of a data directory are those of b5b7aaa, which must be admitted. Only a client request from within the handshake could tell them apart, and nothing could refuse a downgrade to one but not to the other. A cluster that mixes 676a0ee with this build stays unsupported: by the code, an old node exits at the first entry with kept outcomes, and does not know ceilings. Neither was tested.

**Cost.** Until version 3 is active, an upgraded node writes one key per outcome, as at version 1. Not measured.

**Tests.** `TestOutcomeBlocksNeedFormatVersion3` failed before the change. The reproduction passes. `TestRunningClusterOfFormatVersion2UpgradesUnderPayments` covers the activation, a downgrade before it, and the refusal of b5b7aaa after it.
