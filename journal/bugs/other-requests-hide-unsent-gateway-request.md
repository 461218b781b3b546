# Other requests hide an unsent gateway request (open)

**Found by** reading, and reproduced on real processes.

**Symptom.** Four connections each opened 8 calls without sending their requests, and sent 20 other requests of 1 KB per second. Another client's `Get` timed out after 8 s. Without the other requests it took 1.6 s. No answer was wrong.

**Cause.** A call reserves 4 MiB while it reads its request. The progress of those reads is all that the connection reads, and any read that ends.

**Not fixed.** gRPC reports nothing about a request until it is complete. These designs were considered, and none was built:

- Subtracting the other requests' bytes needs an estimate, as [failed for responses](declined-payments-hide-stalled-gateway-scans.md). The sizes of the requests that wait for the full pool are unknown, and their upper bound would close callers that are transferring.
- A timeout per request closes slow links, unless it is the 17 minutes that 4 MiB take at 4 KiB/s.
- Counting per stream needs a parser of HTTP/2 frames above TLS, or gRPC's internal stream type.

**Test.** `TestKnownIssueOtherRequestsHideUnsentRequest` is the expected failure, and `TestUnsentRequestIsStalled` is its control.
