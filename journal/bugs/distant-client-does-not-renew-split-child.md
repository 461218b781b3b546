# A distant client lost its locks on the child of a split

Found by a model tester, on real processes.

**Symptom.** With a round trip of 220 ms, an idle transaction expired on the new half of a split.

**Cause.** Each round's lookup of the child ended after 200 ms, and discarded the later answer. The releaser and calls with short deadlines had the same fault. A round also needed one round trip per child, so it never reached the last of many.

**Fix.** A lookup that ends unanswered continues in the background, and the next round finds the child in the cache. A round renews all cached children at once. A longer timeout was rejected, since it only moves the limit and delays other partitions.

**Cost.** At most one background task per gap in the route cache, for up to 10 s.

**Test.** `TestDistantClientRenewsChildOfSplit`, `TestDistantClientRenewsManyChildren`.
