# Lead: a gateway with a fast clock reports failovers as timeouts

**Found by** a model tester, by reading. `forceOutcome` compares the wall time with the start time in the transaction's ID. A gateway 10 s ahead would take every lost context for a timeout, and the Java client would not replay.

**Refuted, by reading.** The gateway's client is connected with `newSelfContext`, which gives it the node's clamped clock since [the archive's fix](archive-uses-unclamped-clock.md). `BeginDetached` takes the start time from the same source. Beside one wrong clock, a clamped one is within 600 ms of the right time, so only a failover that close to the timeout is misreported, as a retryable abort. A program that calls the detached methods of the Go client itself uses its own clock.
