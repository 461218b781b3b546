# `--keep` deleted the only usable base copy

**Found by** a model tester, on real processes.

**Symptom.** After the manual's remedy for a damaged base copy, the nodes deleted the previous generation, and still reported a lag of 1.6 s.

**Cause.** The coordinator trusted its list of base copies, and nothing looked at the destination after an upload.

**Fix and cost.** The deletion first lists the remaining base copy, and a running check replaces a generation that has lost objects. See [the destination is the truth](../archive-destination-is-truth.md).

**Tests.** `TestGenerationsAreDeletedOnlyBeforeIntactBase`, and the lost object of `TestArchiveRestoresOnlyRecordedInstantsUnderFaults` in `e2e`.
