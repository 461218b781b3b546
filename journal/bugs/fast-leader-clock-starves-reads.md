# A leader's fast clock starved reads of a busy account

**Found by** a model tester.

**Symptom.** With the leader's clock 60 s ahead, a `Get` of an account that always had a prepared `Add` took 4.5 to 10 s or failed.

**Cause.** The read's age came from the leader's clock, and the payments' ages from their clients'. Every new payment passed it.

**First fix**, since [replaced](waiting-read-delays-deadlock-wounds.md). A waiting read precedes all waiting transactions. It holds no lock, so its position need not agree between partitions, and it still yields while it waits for a slow holder. It now takes 0.09 to 0.11 s, as with correct clocks.

**Cost.** A writer that began just before the read no longer passes it. The payments' rate was 2,202/s with correct clocks and 2,184/s with the fast one.

**Test.** `TestWriterWithSlowClockDoesNotPassWaitingRead`.
