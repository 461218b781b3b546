# A lasting overload of a client's link leaves more outcomes unknown (open)

- **Found by:** a model tester, after the [expiry of the shortest round trip](refusals-outlast-overload-after-round-trip-increase.md).
- **Symptom:** One client overloaded its link of 500 kB/s for 30 s, with a timeout of 500 ms. In ten runs, 1,338 to 7,159 of 92,000 payments ended as unknown (median 5,200), against 232 to 3,075 (median 480) before. Goodput fell by 6%. Each status query then gave the right outcome.
- **Likely cause:** A queue that lasts two periods counts as distance, so the client assumes further permits. The change was not reverted alone to confirm that.
- **Failed attempt:** Expiring the minimum only after an idle second left 3,309 to 8,393 unknown.
- **Why the change stays:** Without it, a client whose round trip has grown refuses 41 to 75% of its payments after the overload has ended, for as long as its load lasts. This bug ends with the overload.
- **Test:** `TestKnownIssueLastingQueueCountsAsDistance` showed only the likely cause, and was deleted with that mechanism by the [renewed permits](../renewed-permits.md). The symptom was not measured again.
