# Reads with short deadlines never left a paused leader

Found by a model tester, on real processes.

**Symptom.** A client whose reads had a deadline of 100 ms failed all of them for 60 s after a silent failover.

**Cause.** Each call measured silence by itself, and ended before its first probe.

**Fix.** A partition records the calls that end unanswered. From the second in a row, and after 100 ms, one background `Locate` of up to 10 s finds the leader (internal/router/abandoned_calls.go). A probe from the short call itself was rejected, since its answer may come after the call.

**Cost.** One atomic load per answered call, and at most one background call per silent partition.

**Test.** `TestShortCallsLeavePausedLeader`.
