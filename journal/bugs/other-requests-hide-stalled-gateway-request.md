# Other requests hid a stalled request from the gateway

A known issue, found by a model tester.

**Symptom.** A caller stopped within a request, and kept sending others on that connection. 32 such requests held all memory for requests, and every call waited.

**Cause.** Progress was measured per connection, since gRPC reports none for one request.

**Fix.** A connection is closed after 15 checks with exhausted memory in which none of its oldest incomplete requests has ended. That also ends a request that trickles.

**Attempts.** Counting only the checks in which later requests completed failed the test: those wait for the same memory, and only their bytes arrive. Reading a request in chunks would show its own progress, but gRPC opens a stream's window only by the size of each read, which would limit a large request to one chunk per round trip.

**Cost.** While the memory stays exhausted, a request of 4 MiB below about 280 KB/s loses its connection, and is resent.

**Test.** `TestOtherRequestsDoNotHideUnsentRequest` in `gateway`, which replaces the expected failure.
