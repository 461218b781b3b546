# Loss reports and catalogs of feeds took memory without a bound

- **Found by:** the [floods](../floods.md).
- **Symptom:** `ListIncomplete`, `UpdateFeed` and `SyncFeeds` each took a node above the test's cap of 1,200 MiB. A reader's `GetFeeds` took it to 709 MiB in 5 s.
- **Cause:** their responses, of up to 512 KiB for a catalog, had no reservation, so 4,096 queued requests could all be answered at once. Nothing limited the unapplied entries with a catalog.
- **Fix:** the three with a large response are declared as listings. A partition sheds a change of its feeds while eight are unapplied.
- **Cost:** a connection has at most 16 such listings in progress.
- **Test:** `TestFloodOfEachRequestTypeLeavesNodesServing`, which showed `ListIncomplete` at its default duration and the others with `-flood.duration 5s`, and `TestPendingCatalogsAreBounded`.
