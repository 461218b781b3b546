# Declined payments hid stalled gateway scans

**Found by** a model tester, on real processes.

**Symptom.** Four connections each left 64 scans unread, and sent up to 1,000 payments/s that failed their floor. Another client's scan of one row timed out after 20 s.

**Cause.** The progress of a connection's scans was its written bytes, less an estimate of its other responses. The estimate omitted errors, as it had omitted [small](small-calls-hide-stalled-gateway-scans.md) and [large](other-calls-hide-stalled-gateway-scans.md) responses before.

**Fix.** The estimates are gone. A response is passed to gRPC in buffers of 4 KiB, and gRPC frees each once it has written it. Scans and large responses each count only their own buffers, so headers, trailers, pings and TLS records do not matter.

That alone would close a slow link on which a scan waits for its turn behind many other streams. Responses that were queued before the scan's last progress therefore count too. Later ones do not, since they overtake only a stream that has no window.

Parsing HTTP/2 frames was rejected: it needs a wrapper above TLS, and gRPC does not tell a call its stream ID.

**Cost.** A buffer object per 4 KiB, and 1 KiB more memory per response, since gRPC reports no smaller buffer. Requests are still measured by all bytes that the connection reads, so a caller that stops within one request and sends others keeps its share.

**Tests.** `TestOtherResponsesDoNotHideUnreadScan`, `TestScanDoesNotHideUnreadResponse` and `TestSlowScanIsNotStalled` use a real gRPC client on a throttled link, and fail without the fix. They replace the tests of the two earlier fixes. The original reproduction passed 3 of 3 runs.
