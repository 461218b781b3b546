# `backup verify` passed although an older generation had lost objects

**Found by** a model tester, on real processes.

**Symptom.** The manual named `verify` as the check of older generations. With 30 daily generations it covered one, and exited with 0 while instants within `--keep` could not be restored.

**Cause.** It read only the plan of one timestamp.

**Fix.** Without `--as-of`, it also lists each earlier complete base copy: its pieces, and its log up to the next generation of the same feed. A generation without manifests is skipped, since `--keep` deletes those first, and the operator accepts a loss by moving them away.

Reading all generations was rejected: it multiplies the time by their number, and a regular run has read each while it was the latest.

**Cost.** A few listings per shard and generation. An archive that has replaced a lost object by a new base copy fails `verify` until the damaged generation is deleted or accepted.

**Not covered.** Content that is damaged after its generation has ended, and the loss of a manifest, which looks like a base copy that never completed.

**Tests.** `TestVerifyReportsLostPieceOfEarlierGeneration` in `e2e` failed without the fix. `TestCheckOfEarlierGenerationsFindsLostObjects` has the other objects.
