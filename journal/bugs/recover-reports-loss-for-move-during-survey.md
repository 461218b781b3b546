# A move during a recovery's survey was reported as a loss

- **Found by:** a model tester, as a regression of the fix for [two old disks](recover-confirm-reports-all-kept-for-old-disks.md).
- **Symptom:** While the survey waited for a hung leader, its successor committed a step of a move. The plan said that commits may be lost, and the node refused to resume (4 of 4 runs). No row was lost.
- **Cause:** The plan compared logs with a descriptor that it had read seconds later.
- **Fix:** A second survey must miss the same generation.
- **Test:** `TestMoveDuringSurveyIsNoLoss` fails without the fix. The reproduction passed 5 of 5 runs.
