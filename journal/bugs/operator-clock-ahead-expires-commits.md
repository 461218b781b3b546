# A fast clock during `partition recover` made the partition refuse commits

- **Found by:** a model tester, on real processes, in 2 of 2 runs.
- **Symptom:** The command ran with `--accept-loss` on a machine whose clock was an hour ahead. For that hour, clients of format version 2 committed nothing there, every new client lost its first transaction, and 20 planned switches ended about 50 commits as expired.
- **Cause:** The loss is dated by the higher of the command's clock and the source node's. That time becomes the watermark, which never falls.
- **Fix:** Each node returns its wall time with the recovery lock. The command refuses, before it changes anything, if one of those two clocks is more than 10 s ahead of all others.
- **Rejected:** The median or the second-highest clock needs no operator. But if all nodes are behind and the command's clock is right, it dates the loss too early, and a released client's lost commit could apply again.
- **What remains:** Two clocks that are wrong together pass the check, like the leader and client of [a corrected clock](corrected-clock-refuses-transactions.md).
- **Test:** `TestLossIsNotDatedByOneFastClock` fails without the check. In the reproduction, the command now refuses.
