# A resend to one partition made another's refusal indefinite

Found by one seed of 2,000 in the simulator.

**Symptom.** After an accepted loss on one partition and a split of another, a client with old routes got an unknown outcome instead of an abort and a rerun.

**Cause.** The recovered partition's refusal proves an abort if no other copy of its request can have executed. The client kept that fact for the whole transaction, and the router had resent the request for the split partition.

**Fix.** Each participant keeps it, and the children of a split inherit it.

**Test.** `TestResendToSplitPartitionKeepsRefusalOfRecoveredOneDefinite` fails without the fix.
