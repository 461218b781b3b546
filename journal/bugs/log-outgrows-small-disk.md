# The log outgrows a disk of 200 MiB

Open.

- **Found by:** a model tester, with [refused gateway payments](refused-gateway-payments-exhaust-disk.md). Deletes show it too.
- **Symptom:** A node with a full disk of 200 MiB exits with `write-ahead log: append: no space left on device`. For the tester it could not restart. In two further runs it did, and deletes then freed the space.
- **Cause:** the log is truncated after 128 MiB, and prepares a segment of 32 MiB ahead, whatever the disk's size. It was seen at 208 MiB. On a disk that is full before the log has that size, the log grows into the reserve of 50 MiB. A segment that does not fit takes all free space for a moment, in which an append fails. A disk of 400 MiB withstood the same load.
- **Not built:** earlier truncation alone still leaves three segments, which exceed that reserve. Smaller segments need a new format, since recovery derives a segment's least size from its sequence number. Letting the append wait only delays the exit, since the active segment cannot be dropped.
- **Test:** `log-outgrows-small-disk` in `e2e/knownissues` is the expected failure.
