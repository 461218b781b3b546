# `partition recover` waited without end if a surviving node restarted

Found by a model tester, on real processes.

**Symptom.** One of two survivors restarted during `partition recover --lost-nodes 3 --confirm`. The command printed `waiting until the partitions serve` for as long as it was left running. A second run succeeded at once.

**Cause.** The restarted node had forgotten the lost one, and waited for it again. The steps after the requests to the nodes had no timeout, and did not check the run's locks.

**Fix.** Those steps are idempotent, and now have a timeout of 4 s, which doubles up to a minute. After each expiry the run repeats its requests for the locks. It fails with `repeat the command` if one is refused, or with the node's error if that is silent after about two minutes.

**Test.** `TestRecoveryFailsAfterRestartOfSurvivor` fails without the fix.
