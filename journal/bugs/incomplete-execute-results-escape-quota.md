# The results that a gateway was still collecting counted against no quota

**Found by** reading, when the [quotas](../resource-limits.md) were built. A run confirmed it: 300 calls of `Execute`
that had each read 3 MiB, and waited for a lock on another partition, took 1,543 MiB. A gateway admits 16,384 calls.

**Cause.** Only a complete response was metered.

**Fix.** A statement that has collected 16 KiB or more, and awaits further responses, reserves that memory. If there is
none, it discards its result, waits for 4 MiB and runs again, as its caller may do too. The same run takes 304 MiB.
The quota is separate from that of complete responses, since its holders may wait for locks.

**Cost.** At the limit, such a statement reads its rows again. Eight repeated statements of one connection that wait
for locks delay its other statements with large results of several round trips. That was also a
[deadlock](gateway-result-quota-deadlocks-lock-holder.md), whose fix replaced the wait.

**Test.** `TestIncompleteResultsOfGatewayTakeBoundedMemory` in `internal/server`.
