# A feed reader with a stale route reported an intact feed as interrupted or expired

Found by a model tester, on real processes.

**Symptom.** After a split, a client with the parent's old route got `ErrFeedInterrupted` for a feed that only the child has, or `ErrFeedExpired` once the parent had trimmed its log. Every repetition failed, and the documented remedies discard the retained changes.

**Cause.** `Log.checkQuery` tested the registration and the trim before it tested who owned the keys at the position. A trim also deleted the record of the split. The reader reported any refusal without refreshing its route.

**Fix.** The partition answers `RANGE_CHANGED` first whenever it did not own the keys, and keeps its last 32 splits through trims. That protects released readers. A model tester found that the first version missed a split from before the feed, which has no record; `TestParentRefusesNoKeysOfSplitBeforeFeed` shows that. If the release has trimmed a split's record, an expired cursor from before it now reads as interrupted. The reader also locates the partition before it reports any refusal, and looks the keys up again unless that partition owns them or their owner has referred to it. This covers a split that the parent has forgotten. Keeping all splits was rejected, since the list is rewritten with the partition's state at each flush.

**Cost.** One more request before a reader fails.

**Test.** `TestStaleRouteReadsFeedThatOnlyChildHas` and `TestStaleRouteReadsChangesThatOnlyParentHasTrimmed` in `sim/feed`.
