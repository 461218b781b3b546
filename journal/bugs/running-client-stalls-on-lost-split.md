# A running client cannot reach the range of a lost split

- **Found by:** a model tester, on real processes (2 of 2 runs, and 1 of 108 random rounds).
- **Symptom:** Node 1 is down, a partition splits, and a client uses both halves. Nodes 2 and 3 lose their disks, and `partition recover --accept-loss` resumes the parent unsplit. That client's calls on the child's range still time out after 60 s, and a new client works. After another split made the range generations equal, a read was refused with "key is outside partition". No wrong data was seen.
- **Cause:** The router's cache assumes that ranges only split. It never evicts an entry, `indexPartition` ends the parent's span at the lost child's start, and it skips a descriptor with an equal range generation.
- **Fix:** Not attempted. The recovery procedure restarts applications and gateways. A fix could evict the entries within a descriptor's range when its resumption count rises. It must also abort the client's open transactions on an evicted child, which could otherwise reach one key through two partitions.
- **Test:** `TestKnownIssueClientKeepsRouteOfLostSplit` is expected to fail.
