# Refuted: `archive stop` succeeds with nothing restorable after the loss of the previous generation

**Raised by** a model tester, by reading the code before the [object check](../archive-destination-is-truth.md).

**Lead.** During a base copy, the restorable timestamp relies on the previous generation. If that is deleted, `stop` could end the archive before the new base copy is complete.

**Evidence.** While the current generation has no base copy, `replaceLostObjects` also lists the last complete one. `stop` calls it after its wait, records the loss, and waits again until the new base copy is complete. `TestArchiveStopAwaitsBaseCopyAfterLossOfPreviousGeneration` in `e2e` holds a base copy back and deletes the previous generation. It passes without a change, and fails once that listing is removed.
