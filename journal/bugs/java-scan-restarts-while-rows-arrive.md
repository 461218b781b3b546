# A long Java scan restarted while its rows arrived

- **Found by:** a model tester.
- **Symptom:** with three gateways and no fault, a batch scan of 60 MB failed after 30 s. With one gateway it took 21 s.
- **Cause:** the client moved a call to another gateway after 2, 4 and 8 s without its whole answer, discarded its rows, and marked each gateway as degraded.
- **Fix:** that interval counts from the latest page of the call.
- **Cost:** none. A released client keeps the bug, which no node can see.
- **Test:** `scanStaysOnGatewayWhilePagesArrive` fails without the fix.

**A gap.** Another model tester filled a link of 50 Mbit/s with one scan. Health checks queued behind its pages, which did not count as signs of life, so the scan moved until it timed out. Every received byte of any call now counts, in one interceptor, which replaces the hooks of the Batch stream and the feed. `scanStaysOnGatewayWhileItsPagesDelayHealthChecks` fails without it.
