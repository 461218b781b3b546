# A stall check that raced with a write closed a transferring connection

**Found by** a rare failure of `TestResponseInSocketBufferIsNotStalled`: 1 of 150 runs on two cores.

**Cause.** A check loaded the connection's written bytes, made a system call, and only then looked at the responses. If gRPC filled the socket's buffer in between, the check saw that progress but kept the earlier [offset](gateway-closes-slow-links-that-transfer.md). The delivery of the buffer did not count, and the next check closed the connection.

**Fix.** The offset is loaded after the progress that it bounds. It costs nothing.

**Tests.** With a sleep of 200 µs in that interval, the two `InSocketBufferIsNotStalled` tests failed 107 of 200 runs before the fix, and none after. Without the sleep, the first passed 1,000 of 1,000. `TestBytesWrittenDuringStallCheckCountAsProgress` has the interleaving.
