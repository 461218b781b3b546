// Package unsaferecovery implements "partition recover": it lets partitions that have permanently
// lost their majority serve again, and reports what that may lose. It needs no leader, and no
// metadata partition. The nodes' side is in package partition.
//
// # Plan
//
// PlanRecovery surveys every node's replicas, and changes nothing. A survey is not atomic, so a loss
// counts only if two surveys show it. A partition gets one of these sources:
//
//   - None, if an intact majority remains. Its replicas only stop waiting for the lost voter.
//   - The newest log of a member or, after a loss, of a replica that was moved away.
//   - Without any state, the rows of a replica that has missed the partition's split.
//   - Otherwise an empty state.
//
// A range whose descriptor was lost gets a new ID. So do ranges to which diverged logs have given
// a shared ID or start.
//
// # Execution
//
// RecoverPartitions first takes a lock on every answering node, which fails if that node has
// restarted, or another run has acted, since the survey. The source asks the other replicas itself
// immediately before it acts, and refuses if the plan's premise no longer holds. It then becomes
// the only voter, at a generation, term and index so high that every other replica needs a snapshot.
// Partitions that resume from their own logs do so in parallel. An interrupted run is completed by a new plan.
//
// The new descriptor records a loss. Transactions without a record then expire instead of aborting,
// and other partitions prepare no transaction that may have a lost vote, since its client would
// commit the remaining part. Partitions without a loss therefore resume only after every node has
// the descriptors of those with one.
//
// # Report
//
// Outcomes outlast a recovery, so PrepareReport reads only the rest first: each partition's clock,
// prepared records and unapplied entries, and all of a replica that is discarded or changes its ID or
// range. Once the partitions serve and all nodes know of the losses, a second read takes the prepared
// records and clocks again, and then the outcomes up to those clocks. A commit at or below the first
// clock precedes the recovery. A later one is listed only if it may have a lost vote. Each descriptor
// keeps its api.LossPeriod for RepeatReport. See journal/parallel-recovery.md.
//
// The report claims only what a surviving replica proves:
//
//   - All commits are kept only if a partition has neither LostVoters nor UnconfirmedVoters.
//   - Every lost commit is listed, or is in a planned range and after its GetLossStartTime.
//   - Every partly lost transaction is in Plan.ListTransactions, or in a range and period of
//     Plan.ListUnlistedSpans.
package unsaferecovery
