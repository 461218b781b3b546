# A leader that could not replicate was never replaced

Found by a model tester, on real processes.

**Symptom.** A node lost the packets of over 1,200 bytes that it sent, as with a wrong MTU. The partitions that it led committed nothing for 40 s, in the same term.

**Cause.** Failure detection uses only pings, which are small and have an established connection of their own.

**Fix.** After a timeout of the data or the control connection, 9 KiB of padding precede the next ping. TCP delivers in order, so the pings stop for
as long as full-size packets are lost, and the fault becomes an ordinary cut. If the data connection cannot be dialed for 2 s, as behind a firewall
that drops new connections, the control connection is dialed again too.

A leader that steps down for lack of progress was rejected by reasoning: an overload looks the same, and the node would get leaders again at once.

**Cost.** 9 KiB per timeout, and possibly one lost ping per redial. Earlier builds ignore the padding. A proxy that acknowledges data and then discards it is still not detected.

**Tests.** `TestPaddingPrecedesPingAfterTimeout` and `TestFailedDataDialsEndControlConnection` fail without the fix.
