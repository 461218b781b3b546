// Package records decides what a partition's applied records, or their absence, prove about a transaction.
//
// Usually a transaction without a record has not committed here, and an abort record makes that final.
// In three cases the absence proves nothing, and the answer is expired or lost instead of aborted:
//
//   - The ID precedes the expiry timestamp, so its outcome may have been purged.
//   - The ID may belong to another cluster, whose rows a restore brings without their outcomes (foreign.go).
//   - An operator has accepted a loss of data, which may include the record (loss.go, loss_counts.go).
//
// Each ID has a 24-bit tag for this, which the client derives from the cluster's identity and from how often
// "partition recover" has resumed the coordinator. A commit also carries the loss count of each participant.
package records
