# A gateway closed slow links that were transferring

**Found by** a model tester, on real processes.

**Symptom.** While all scan slots were in use, callers that read without a pause on links of 20 to 200 KB/s got `UNAVAILABLE`.

**Cause.** [Progress was a buffer that gRPC had freed](declined-payments-hide-stalled-gateway-scans.md). gRPC frees none while its write is blocked, which lasts until a third of the kernel's send buffer is free, or while the stream's whole window is in that buffer.

**Fix.** Each stall check reads the acknowledged bytes from `TCP_INFO`. They count up to the offset that had been written when the share, or the responses ahead of it, last advanced. Later bytes do not count, so other traffic still hides no unread scan.

`TCP_NOTSENT_LOWAT` was not used: in the tester's run it left the links of 20 KB/s closed, since gRPC writes 32 KiB at once.

**Cost.** A system call per connection and second, and an atomic addition per write. An unread scan is closed later, by the time that its link needs for up to two send buffers. A link that delivers less than 4 KiB in a second, as during a retransmission timeout, is still closed.

**Tests.** `TestScanInSocketBufferIsNotStalled` and `TestResponseInSocketBufferIsNotStalled` fail without the fix. `TestResponsesInSocketBufferDoNotHideUnreadScan` checks the opposite case. The reproduction closed 4 of 10 links before, and none in three runs after, one of them with concurrent `Get` calls on each link.
