# Restoring one row filled the live nodes' disks until a restart

**Found by** a model tester, on real processes.

**Cause.** A task sorted all changes of its shard, whatever the range, and ignored the disk's reserve. On the full disk Pebble repeated its flush for ever, so the task never ended and never deleted its files.

**Fix.** A task skips the changes outside the range. Before each MiB it requires room above the reserve for two memtables and a compaction of what it has, and otherwise fails and frees its files.

**Cost.** A restore on the nodes needs twice the room of its sorted changes. If something else fills the disk at once, the flush can still block.

**Test.** `TestTableFailsBeforeItUsesReserve`.
