# `--drain-window` could break the bounds of a switch

**Found by** a model tester, on real processes.

**Symptom.** With a window of 8 s, a `put` waited for 7 s.

**Cause.** The flag had no upper limit, and new transactions wait for the whole window.

**Fix.** The server refuses more than 500 ms. One second would keep the bound for new transactions, but not that for commits.

**Cost.** A node with a larger value does not start until it is lowered.

**Tests.** `TestDrainWindowIsLimited` in `cmd/handoffdb`.
