# Transfers with S3 had the wrong limits

**Found by** model testers, as four bugs on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Below 1 MiB/s per upload, a base copy never completed | A timeout on the whole object | It counts from the last byte sent | `TestUploadFailsOnlyWithoutProgress` |
| One stalled response blocked a restore for good | No timeout on the body | A read or a listing fails after 10 s without data, and the task is repeated | `TestDownloadFailsOnlyWhileItsReaderWaits` |
| A base copy used the disks' reserve, so that writes failed | Each task buffered a whole partition | A piece is sent in parts of 16 MiB while it is read | `TestNamedUploadBuffersOnePart` |
| A bucket with Object Lock refused every upload | No checksum | Each request has its MD5 | The server of the upload tests requires it |

Smaller pieces were rejected, since a restore splits the cluster at their bounds.

**Cost.** An MD5 of all uploaded bytes. The parts of one piece are sent one at a time, while its snapshot stays open. `verify` and `--local` fail after a stalled download, and do not repeat it. Object Lock was not tried on Amazon's S3.
