# `partition recover` reported a loss for a split in a healthy cluster

- **Found by:** a model tester, in 10 of 975 commands beside about 14 splits per second. The release had none in 477.
- **Symptom:** The report listed a new, empty range as lost. The nodes refused each such `--accept-loss` that the tester saw, and no row was lost.
- **Cause:** Nodes and their event loops report at different times, so a survey can have the split parent without its child. Only [one kind of loss](recover-reports-loss-for-move-during-survey.md) needed a second survey.
- **Fix:** Every loss must appear in two surveys, with the same partition, generation and start key. The second survey also runs if the first has used up the timeout.
- **Cost:** One more survey for each real loss.
- **Test:** `TestSplitBetweenStatusesIsNoLoss` fails without the fix. The reproduction had no false report in 925 commands.
