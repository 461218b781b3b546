# Three recoverable errors of a log write ended the node

Found by model testers: two on real processes, and `EAGAIN` by reading.

**Symptom.** On a device with 16 KiB sectors, every start failed with `invalid argument`. On Btrfs, a node exited as soon as another program had filled its volume, without using its reserve file. One `EAGAIN` from `io_submit` was fatal too.

**Cause.** Groups are aligned to 4 KiB and written with `O_DIRECT`. The log also assumed that overwriting a prepared segment needs no space, which is false with copy-on-write.

**Fix.** After `EINVAL`, the segment is written through the page cache, still with `O_DSYNC`. `EAGAIN` is repeated after 1 ms. After a lack of space, the log releases the reserve and writes the whole group again, for up to 2 s. Asking `statx` for the alignment was rejected, since kernels before 6.1 do not report it.

**Test.** `TestLogServesOnDeviceWithLargerSectors`, `TestLogRepeatsWriteWithoutKernelResources` and `TestLogUsesReserveIfOverwriteNeedsSpace` in `disk/wal`.
