# The log for a lagging replica grew in memory

- **Found by:** a model developer, once, in a flood of about 100 MB/s of entries on real processes. A node had 2.4 GiB after 20 s.
- **Cause:** applied entries stay in memory until they are saved. The saver syncs every 512 KiB, so on a busy disk each file was larger than the last.
- **Fix:** a file has at most about 64 syncs, so a saver that is behind gets faster. At eight times the loop's budget, the unsaved entries are dropped, as on a disk without space.
- **Rejected by reasoning:** commits could wait for the saver, but they would then pay for a replica that the quorum does not need.
- **Cost:** that replica then needs a copy.
- **Measured:** the same flood then took at most 730 MiB in a node (1 run).
- **Test:** `TestMemoryIsBoundedWhileSaveIsSlow` fails without the fix.
