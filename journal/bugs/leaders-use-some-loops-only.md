# A node led partitions on only some of its event loops

Found by a model tester, with two preferred nodes of two loops each.

**Cause.** The partition's ID modulo the number of candidates chose who campaigns first, and the ID modulo the number of loops chooses the loop. If both numbers share a factor, a node wins only partitions of some loops. By the same arithmetic, the two survivors of a failure among three voters each took the lost leaders on half of their loops, and three nodes with three or six loops were founded with leaders on a third.

**Fix.** Each block of consecutive IDs is shifted by a hash, so the counts per node stay exact. Hashing each ID instead lost that for small clusters.

**Upgrade.** I first expected the tie rule to decide between two builds that disagree on the order. A model tester then saw two terms per failover in six of six crashes of a mixed cluster, against one with the release alone. The shift now waits for format version 5.

**Tests.** `TestFirstCandidatesSpreadOverEveryLoop` failed with all leaders of a loop on one node of two. `TestPreferredNodesLeadOnBothLoops` was the expected failure.

**Seen on the way.** With or without this change, `TestNodeWithSlowCommitsHandsOffItsLeaders/lossy` misses its 4 s in 7 to 9 of 120 seeds, with writes of 100 to 190 ms. Its delays hit about a fifth of the samples, which is near the least that the score detects. Sampling the slowest commit of each tick would find them sooner, but [also moves more leaders](lossy-link-is-detected-late.md) on a noisy network.

The new order changed the timing of three more tests. One showed [a false refusal of a drain](drain-ignores-second-learner.md). `TestResentCommitsOnExhaustedDisksReturnDiskFull` had relied on two leaders being on different nodes, since a client resends 8 requests per node at once; it now uses two clients. Seed 228 of `TestFeedSeeds` read a backlog through a buffer of 500 bytes after 30 splits. It advanced in every round trip, but needed over 135 ms per change, so that buffer size now gets 200 ms per received change beyond the 60 s.
