// Package consensus decides who leads a partition and which of its entries are committed. It is
// the only package that runs the Raft library.
//
// A [Group] performs no I/O and is not safe for concurrent use. After any input, the caller
// repeats [Group.TakeOutput] while [Group.HasOutput] holds, and carries out each [Output].
// It sends a leader's entries itself, with package replication, and streams snapshots from the
// engine. A group stays out of its partition until [Group.Start], which a replica calls once it
// has recovered from a restart.
//
// The library requests, grants and counts votes, with a node that exists only for one vote request
// or campaign (voting.go). Appends, acknowledgements, commits and heartbeats are handled here
// (follower.go, leader.go), since the library's Step and Ready cost a fifth of a node's time at
// 1,500 partitions. Earlier releases run the library for those too, so both must answer alike:
// TestGroupMatchesLibrary compares them on the same random inputs. See journal/steady-state.md.
//
// # Elections
//
// An idle partition sends nothing, so Raft's election timer is off. An [Election] follows the
// node's view of its peers instead (package liveness). When the leader is suspected, the voters
// campaign in rank order, with a pre-vote. The order rotates with the partition, which spreads
// the leaders of a failed node. If two voters split a vote, one of them campaigns again at once.
// Draining, full and degraded nodes campaign last. The target of a planned switch skips the
// pre-vote.
//
// The nodes' views differ whenever a node returns, so a voter may campaign against a leader
// that works, which would lose its transactions. A voter therefore ignores other candidates and late
// responses while its own leader is healthy. It also protects the election of a switch's healthy
// target, for two round trips and the longest pause that the failure detector tolerates. If it then
// suspects the leader too, it answers the last pre-vote that it ignored, unless it ranks first.
// Votes travel on the connection of the pings, so a node wins only if its pings get through.
// These rules only drop messages and start terms, so Raft's safety does not depend on them. See
// journal/disruptive-candidates.md.
//
// # Changes of members
//
// An entry from [NewChangeEntry] carries the whole next descriptor, and a group counts the voters of
// the applied one. If a leader fails between the commit of such an entry and its announcement,
// the survivors may be a majority of the new voters only: a removed replica has deleted itself,
// and a promoted one is not counted. They then take the commit from the directory, which holds
// only committed descriptors ([Group.FindCommittedChange]).
package consensus
