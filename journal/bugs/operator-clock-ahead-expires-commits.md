# A fast clock during `partition recover` made the partition refuse commits

- **Found by:** a model tester, on real processes, in 2 of 2 runs.
- **Symptom:** The command ran with `--accept-loss` on a machine whose clock was an hour ahead. For that hour, clients of format version 2 committed nothing there, every new client lost its first transaction, and 20 planned switches ended about 50 commits as expired.
- **Cause:** The loss is dated by the higher of the command's clock and the source node's. That time becomes the watermark, which never falls.
- **Fix:** Each node returns its wall time with the recovery lock. The command refuses, before it changes anything, unless its clock is within 10 s of the highest node's. The [opposite error](slow-survivor-clock-aborts-acknowledged-commit.md) has the same check.
- **Also:** A resent commit whose first copy follows the load of the resumed state is no longer compared with the wall clock.
- **Rejected:** The median or the second-highest clock needs no operator. But if all nodes are behind and the command's clock is right, it dates the loss too early, and a released client's lost commit could apply again.
- **What remains:** The command and a node that are ahead together pass the check, like the leader and client of [a corrected clock](corrected-clock-refuses-transactions.md).
- **Test:** `TestLossIsNotDatedByOneFastClock` fails without the check. In the reproduction, the command now refuses.
