# A client's first scan hung after a lost split

- **Found by:** a model tester, as a gap in the eviction of discarded routes. Fourteen of 96 scans did not return.
- **Symptom:** A recovery discarded a split, and two new splits followed while a client was paused. Its first scan waited until its deadline. No row was wrong.
- **Cause:** The parent had reached the range generation of the lost split with a smaller range. A pin has no key, so its leader accepted it, and the client never pinned the partition between the new splits. The cut waited for that one.
- **Fix:** A partition that has had a loss answers each pin with its route, from which the client sees that its span was discarded.
- **Failed attempts:** Looking up the whole range again, and ending a pending call whose span is discarded. Both rely on the cache, which still had the old range.
- **Test:** `TestScanPinsPartitionThatLostSplitHides` fails without the fix. In the reproduction, all 168 scans of two runs returned, and one of 84 hung without the fix.
