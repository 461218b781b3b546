# A distant client's burst made the nodes refuse a local client's payments

Found by a model tester, as a regression of d02535ba.

**Symptom.** A client 300 ms away started 30,000 transfers. A local one at 40% of the capacity had 1,407 to 3,420 of 42,000 payments refused, and none with the earlier builds.

**Cause.** Each response that reported room started three stale calls. That room was a round trip old, so their rate tripled until it exceeded the capacity.

**Fix.** Such a response starts one. The rate then grows only by the node's grants, and falls with each response that reports no room.

**Result.** The tester's script refused 191, 0 and 0 on a busy machine, and allows 300. The burst's own duration was not measured again.

**Test.** `TestBurstOfDistantClientRefusesNoLocalPayment` failed before the fix. A first version with one-shot payments on one partition, at a lower capacity, did not.
