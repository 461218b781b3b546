// Package raftlog keeps the hard state and the entries of a node's replicas.
//
// A [Log] belongs to one replica, and a [Store] to the logs of one event loop. Neither is safe
// for concurrent use, and neither makes the loop wait for the disk.
//
// # Durability
//
// All replicas of a node share one write-ahead log with group commit. A record holds a replica's
// whole hard state and any new entries. The records of a turn form one append, which
// [Store.SubmitRecords] starts. The caller must hold back each vote and acknowledgement with
// [Log.CallAfterSync]. A checkpoint writes each log's unapplied entries again and calls
// [Store.SaveLogs] before it drops older segments. The write-ahead log is read only at a start,
// through [Log.ReplayRecord] and then [Log.AlignWith].
//
// # Retained entries
//
// Every replica keeps the applied entries above [Log.ReplicatedIndex], since any of them may lead
// when an absent one returns. Beyond the memory budget (by default 16 MiB per replica and 32 MiB
// per node), and before each checkpoint, a background job writes them to a file of package
// logstore. A file holds checksummed pages of up to 256 KiB, each of one partition and one term,
// and begins with their index, which is all that a restart reads. A leader reads pages outside
// its loop. A file is deleted once all replicas have its entries, or earlier if it exceeds the
// disk budget. Unsaved entries are dropped at eight times the memory budget.
// A replica that needs deleted entries gets a Raft snapshot instead.
package raftlog
