# A slow client with few transactions per node held keys for its whole round trip

**Found by** [the run of 300,000 payments/s on 600 nodes](../where-time-goes.md), in which two saturated drivers delayed other clients' payments by up to 18 s.

**Cause.** Each node estimated a session's round trip by itself, from four transactions in a row, and only if their first requests were late too. A client that spreads thousands of calls over hundreds of nodes gives each too few samples.

**Fix.** The client already probes its link once most responses are slow. It now sends that round trip, or any shorter response since, in `TransactionHeader.link_round_trip_ms`. A node takes it in place of its four samples.
A later first request that arrives promptly, or any prompt second request, withdraws it. Nodes of format version 4 ignore the field.

**Cost.** Two atomic loads per request, and three or four bytes once a client has probed. A client probes only with over 16 exchanges in progress. The run on 600 nodes was not repeated.

**Test.** `TestSlowClientWithOneTransactionOnNodeYields`. The healthy client waited for 2.0 s without the fix.
