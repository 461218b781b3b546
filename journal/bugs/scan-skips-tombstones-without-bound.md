# A one-row scan after a range delete stalled the loop

**Found by** a model tester.

**Symptom.** After a `DeleteRange` of 3 million rows, ten scans per second for the first remaining row delayed payments by up to 1.9 s, and caused failovers.

**Cause.** One move of the engine's iterator skipped all tombstones. The write journal overflowed meanwhile, so the loop repeated the whole scan.

**Fix.** After 32,768 records, the iterator of a page stops at deleted keys. They count as visited keys, so the page ends with a resume key, on the loop and in the background alike.

Pebble has no such limit. It pauses at a limit key, and reports each record to `SkipPoint`, so that callback overwrites the limit. This depends on Pebble comparing with the caller's slice. If a later version copies it, scans stay correct and `TestPageEndsAmongManyTombstones` fails.

With that alone, the slowest payment took 102, 150 and 197 ms, against 46 ms without the scans. Intent resolution, which changes no visible row, is now also kept out of the journal: 41, 45 and 89 ms.

**Rejected.** A second background read after an overflow could overflow again without end. The change to the journal alone would leave the overflow by payments, and the repeated scan of a large page.

**Cost.** A scan over 3 million tombstones takes about 80 round trips instead of one, until they are compacted. Each scanned record costs one more call.

**Tests.** `TestPageEndsAmongManyTombstones`, `TestIntentResolutionCausesNoRepeatedScan`, and `TestIteratorThatStopsAtDeletedKeysReturnsAllRows` against a model.
