# An interrupted recovery advised to put the lost disks back

- **Found by:** a model tester.
- **Symptom:** The output ended with `Put the lost disks back if you can`, although a partition had resumed. Those disks can stop it, so the manual forbids that.
- **Cause:** Every failed run printed the advice of a run that only reports.
- **Fix:** Once a node may have executed a request of the recovery, the output says to repeat the command and never to start those disks. The other advice now excepts the disks of an earlier run.
- **Tests:** `TestInterruptedRecoveryReportsThatItMayHaveResumed` and `TestFailedRecoveryAsksForLostDisksOnlyBeforeResumption`.
