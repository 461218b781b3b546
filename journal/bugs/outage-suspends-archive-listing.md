# An outage suspended the archive's listings, and a failing listing did not count as lag

**Found by** a model tester, the first on real processes and the second by reading.

**Symptom.** After a pause of the S3 server for 16 s, a lost log object went unnoticed for over a minute. And while only some directories could not be listed, the lag stayed low, although no check completed.

**Cause.** The pause after a listing was 20 times its duration, including the wait for the server. The held progress was released as soon as an attempt had listed the generations, so each retry released it.

**Fix.** The pause follows the shorter of the last two listings. Once an attempt has listed the generations and then failed, only a complete check releases the progress.

**Cost.** A large archive lists twice in a row when the check starts. If that first listing fails midway, the reported lag grows until one is complete. Two outages in consecutive listings still lengthen one pause.

**Tests.** `TestOneSlowListingDoesNotPostponeNextListing` in `internal/admin/backup/archiver`, and `TestArchiveLagGrowsWhileOneDirectoryCannotBeListed` in `e2e`.
