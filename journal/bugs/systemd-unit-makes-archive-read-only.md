# The systemd unit made a directory archive read-only

**Found by** reading. `ProtectSystem=strict` leaves only the state directory writable, so `archive start` failed on every node.

**Fix.** `ReadWritePaths` names `/mnt`, `/srv` and `/var/backups`, each optional, and the manual says how to add another. `ProtectSystem=full` would need no list, but would open the rest of `/var` and `/opt` too.

**Cost.** The node may write there whatever its user may.

**Test.** `TestSystemdUnitLetsNodeWriteDocumentedArchiveDirectories` compares the unit with the manual. `systemd-analyze verify` accepts the unit. It was not run under systemd.
