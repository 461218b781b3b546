# `scan --timeout 0` failed after 5 minutes

**Found by** a model tester.

**Symptom.** A slow reader got 2,997 of 3,300 rows, and `snapshot has expired`.

**Cause.** The scan never renewed its snapshot.

**Fix.** The command sets `Config.RenewSnapshots`.

**Rejected.** A renewal between pages misses a reader that blocks within one. A long timeout would retain rows for a day after a killed command.

**Cost.** One pin per partition and minute.

**Test.** `TestRenewedScanOutlastsSlowReader` in the simulator.
