# Other requests hide an unsent gateway request (open)

**Found by** reading, and reproduced on real processes.

**Symptom.** Four connections each opened 8 calls without sending their requests, and sent 20 other requests of 1 KB per second. Another client's `Get` timed out after 8 s. Without the other requests it took 1.6 s. No answer was wrong.

**Cause.** A call reserves 4 MiB while it reads its request. The progress of those reads was all that the connection read, and any read that ended.

**Withdrawn fix** (bcba0d5). gRPC reports nothing about an incomplete request, so the gateway follows the HTTP/2 frames above TLS, and counts each stream's data and window. gRPC's tap runs before the next frame is read, which gives a call its stream ID.

A request's own bytes are not enough: on a slow link it waits for seconds in the caller's socket, for its window update, or for its turn. The decision therefore uses order instead of time. If a request in a full pool has window and does not advance between two checks, the gateway sends a ping. The connection is closed once a request that began after the acknowledgment has sent data, while the first has sent less than 4 KiB. Data beyond the connection's window also proves that the ping was read.

**Rejected.**

- Subtracting the other requests' bytes needs an estimate, as [failed for responses](declined-payments-hide-stalled-gateway-scans.md).
- A timeout per request closes slow links, unless it is the 17 minutes that 4 MiB take at 4 KiB/s.
- Reading gRPC's internal stream type in pieces would limit a request to 64 KiB per round trip, and shows only whole frames.
- Without the ping, or if earlier requests counted as overtaking, the gateway closed a transferring link, in a test that was withdrawn with the fix.

**Cost.** A map entry per call, and a mutex per frame. In alternating runs on two cores of a busy machine, a small call on loopback took 51 to 64 µs before and 55 to 84 µs after, including its client. The rule assumes that a caller serves its streams in turn. One that starves an older request for a whole round trip is closed while the pool is full, and so is a connection with an idle reflection stream while 32 of those are open. As before, a caller that deliberately sends 4 KiB/s of a request, or of frames that belong to none, keeps its memory.

**Why it was withdrawn.** It answered the original case's `Get` after 2.3 to 2.4 s in 6 of 6 runs. But a model tester showed that the Python library does not serve its streams in turn. Five channels that sent commits of 200 KB over 8 Mbit/s had 7 connections closed in 40 s, in 3 of 3 runs, and none without the fix. Behind a proxy, the ping's acknowledgment proves nothing about the caller either. The old bug needs a faulty caller, and this one hit correct ones.

**Left to try.** Reserve a request's memory only as its bytes arrive, so that an unsent one holds none.

**Test.** `TestKnownIssueOtherRequestsHideUnsentRequest` is the expected failure, and `TestUnsentRequestIsStalled` is its control.
