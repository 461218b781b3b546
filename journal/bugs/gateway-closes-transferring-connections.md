# A gateway closed connections that were transferring

Found by a model tester, on real processes.

**Symptom.** Five callers on links of 50 Mbit/s filled the quota with large calls. The gateway closed their connections as stalled, and most calls got `UNAVAILABLE`.

**Cause.** The stall check counted completed messages. HTTP/2 interleaves the streams, so a second could pass without a completion.

**Fix.** A connection counts its bytes in each direction. It is stalled only if it has also transferred less than 4 KiB in the direction of the full quota.

**Cost.** An atomic addition per read and write. A caller that leaves one stream unread while its others transfer keeps its share of the quota.

**Test.** `TestConnectionIsStalledOnlyWithoutTransferredBytes`.
