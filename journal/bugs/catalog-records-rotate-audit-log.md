# One command could rotate the audit log

- **Found by:** a model tester's lead.
- **Cause:** creating a feed or snapshot sends its catalog to each partition, and each copy was a record of up to 4 KiB. Each poll of `check replicas` was one too.
- **Fix:** a connection's catalog is recorded again only if its content has changed. Polls of a digest change nothing, and are not recorded. The check's log entry still is, once for each partition.
- **Cost:** the record names only the first partition that got the catalog.
- **Test:** `TestAuditLogHasNoCatalogForEachPartition`.
