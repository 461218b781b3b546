# A node that ignored snapshot offers delayed the copies to other nodes

**Found by** a model tester, on real processes.

**Symptom.** Beside an empty node with a full disk, 2 of 5 moves of empty partitions between healthy nodes had not ended after 15 s.

**Cause.** An ignored offer held one of its sender's four slots for 500 ms, and was repeated at once. The slots were a counter, so a partition whose loop ticked at another instant never found a free one.

**Fix.** A full node gets no offers. Partitions queue for the slots, and a released slot goes to the receiver that holds the fewest. That covers every other reason for which a node ignores offers, and slow receivers.

An explicit refusal was rejected: released nodes send none, and thousands of partitions would then take an engine snapshot per round trip.

**Cost.** A copy still waits for the next released slot: about 500 ms behind ignored offers, or until one of four running transfers ends.

**Test.** `TestIgnoredOffersDoNotDelaySnapshotToOtherNode` in the simulator.
