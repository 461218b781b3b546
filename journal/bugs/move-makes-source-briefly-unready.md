# A move made its source briefly unready

- **Found by:** a model tester, as a regression of the fix for [paused nodes](paused-node-deletes-last-removed-replica.md).
- **Symptom:** `/readyz` answered 503 for up to 112 ms, in 25 polls during 555 moves.
- **Cause:** A removed replica compares its log through a recovery, and so counted as recovering.
- **Fix:** It counts as recovering only if the comparison lasts three ticks.
- **Test:** `TestRemovedReplicaCountsAsRecoveringOnlyInLongComparison` fails without the fix. No poll failed in 578 moves.
