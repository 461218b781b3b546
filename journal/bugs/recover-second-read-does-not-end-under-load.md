# A distant recovery command did not end while payments ran

- **Found by:** a model tester, on real processes, in 2 of 2 runs, as a regression of the second read's check for a fast client's commit.
- **Symptom:** At 820 payments/s and a round trip of 20 ms, `partition recover --accept-loss` had not ended after 150 s, although all partitions served.
- **Cause:** It sent one serial `Status` call for each commit since the resumption. The next partition was read only afterwards, and so had more commits.
- **Fix:** It reads all partitions first, which fixes the set of commits. It then asks once for each vote, with 256 calls in progress.
- **Cost:** The command holds those commits in memory.
- **Test:** `TestSecondReadTakesNoRoundTripPerLaterPayment` fails without the fix. The reproduction ends after 3.6 s, at 560 payments/s.
