# A late copy of a creation revived a deleted snapshot or feed

- **Found by:** a model tester.
- **Symptom:** the first request of a creation was delayed and resent. It arrived after the snapshot and the feed had been deleted, and both were listed again as `creating`.
- **Cause:** a catalog recognized a repeated creation only while its entry existed.
- **Fix:** each catalog stores the random IDs of its latest 1,024 creations, and only the first copy may add an entry. That includes a creation that added nothing, because its name was in use or the catalog was full. A list of removed IDs would have missed those. A copy whose entry is gone gets an error, on which a released client would otherwise have dereferenced a missing entry.
- **Format:** the list needs version 5. A leader of version 4 would return it to the client as an unknown field, for which the partitions refuse the catalog.
- **Rejected:** a catalog version in the request would be exact, but would not protect released clients.
- **Cost:** up to 8 KiB in each update of a catalog. A copy that is delayed beyond 1,024 further creations is taken for a new one.
- **Test:** `TestLateCopyOfCreationAddsNoCatalogEntry` fails without the fix.
