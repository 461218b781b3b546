# A statement marker was proposed without end

**Found by** a model tester. The fix of [the token of Begin](begin-token-commits-half-after-failover.md) had caused it.

**How it showed.** With `--retention 3s`, a gateway's first `Execute` waited 20 s for a lock. It never got the freed lock, and its leader made about 2,000 writes a second.

**Cause.** The marker had expired, and a new one for so old an ID is not stored, so each execution proposed another.

**Fix.** A transaction that starts before the watermark cannot commit, so it aborts as timed out instead.

**Test.** `TestFirstStatementThatWaitsBeyondRetentionTimesOut` failed before the fix. The reproduction passes.
