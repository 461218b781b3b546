// Package retention deletes a partition's expired outcomes.
//
// A prepared participant takes a missing outcome for an abort, so a commit must be kept while a
// partition that it names can still ask for it.
//
//  1. A partition's expiry timestamp is the start time before which its transactions have expired. The
//     retention ticks of package cleanup advance it, once both the monotonic and the wall clock have advanced
//     by the retention. It never falls, so a client whose clock is below it starts its IDs above it.
//  2. A partition's closed timestamp precedes everything that is or will be prepared there. Once it has reached
//     a commit's timestamp, the partition has finished that transaction. An idle partition therefore advances
//     its clock to the cluster's highest clock or expiry timestamp, at most once per summary. An idle cluster
//     logs nothing.
//  3. Package purge collects the lowest closed timestamp of the cluster, and the partitions that are silent.
//  4. A leader reads its expired outcomes outside the event loop. It logs a copy of each commit that names a
//     silent partition, or that the lowest closed timestamp has not reached, and then the deletion of the
//     blocks. It deletes a copy once neither is true.
//
// Lost messages and wrong clocks can only delay a purge.
package retention
