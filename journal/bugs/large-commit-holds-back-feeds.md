# A large commit held back feeds and the archive

**Found by** a model tester, and again in the main job on separate machines.

**Symptom.** After a commit of 500 MB, a feed delivered nothing for about 20 s on one machine, and for 47 s with round trips of 2 ms between machines.

**Cause.** A large transaction's changes are logged as its intents become rows, and the resolved timestamp stayed below the commit until then. That takes one entry of 256 KiB per replication round, as bulk work.

**Fix.** A reader continues from the transaction's logged changes into its remaining intents. Its position then has a key, below which it skips what is logged later. A deposed leader can answer from a state in which delivered changes are still intents, so it answers nothing if the reader's sequence number is beyond its log. The stored data is unchanged. It needs format version 5, since an earlier leader would ignore the key, and a client that repeats it.

| `Put`s of 500 MB, three two-core nodes, 2 ms between nodes, the client on loopback | Largest lag of a feed of all keys |
|---|---|
| Before | 19.4 s |
| After | 4.1 and 3.6 s, which is the reading of the 500 MB |

**Rejected, by reasoning.** A faster resolution of intents would need 50 MB/s, which is more than the share of bulk work on a saturated loop. Ignoring intents outside the feed's range would not help a feed of all keys, such as the archive's.

**Cost.** A reader that overtakes the resolution makes the leader read some changes twice. Two readers can get one transaction's keys in different orders, if a later commit overwrites one of them meanwhile.

**Tests.** `TestLargeCommitDoesNotHoldBackFeed` and `TestReaderGetsEachIntentOnceFromReplicasAtAnyIndex`. `TestFeedSeeds` now refuses a repeated change, and finds two planted bugs in these reads within 20 seeds.
