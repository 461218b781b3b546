package service

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// No method of these interfaces calls a callback before it returns, nor after the leadership has ended.

// Proposer is the log of the partition.
type Proposer interface {
	// Propose logs command, and calls applied after the storage has applied it.
	Propose(command *logpb.Command, applied func(storage.Effects))
	// ExpediteProposals sends the proposals so far without waiting for a larger batch.
	ExpediteProposals()
	// DeferProposal reports whether the latest proposal now waits for a batch whose packets and syncs it can
	// share. ExpediteProposals, or any proposal that is not deferred, ends that.
	DeferProposal() (isDeferred bool)
	// ConfirmLeadership calls confirmed after a quorum has answered a message
	// that was sent after this call.
	ConfirmLeadership(confirmed func())
	// LimitToCopiedEntries returns resolvedTimestamp, which is that of the applied state, or an earlier
	// one whose commits a majority of the replicas has. It is for the response of another partition.
	LimitToCopiedEntries(resolvedTimestamp int64) int64
	// ScheduleBulk calls ready when byteCount bytes of bulk writes may be proposed.
	ScheduleBulk(byteCount int, ready func())
}

// PartitionCaller sends requests to other partitions.
type PartitionCaller interface {
	// CallPartition sends request to the leader of another partition. answered,
	// if not nil, is called with a successful response, at most once.
	CallPartition(partitionID uint64, request *api.Request, answered func(*api.Response))
	// CallPartitionVia is CallPartition through nodeID only, unless that is 0. answered also
	// gets the node that delivered the response.
	CallPartitionVia(partitionID, nodeID uint64, request *api.Request, answered func(response *api.Response, nodeID uint64))
}

// RestartView is what a leader knows of the restarts of its partition's replicas, whose disks may be old copies.
type RestartView interface {
	// ListRecoveryCounts returns new messages. A replica's count increases before its first vote or
	// acknowledgement after a restart, and then exceeds those in the log.
	ListRecoveryCounts() []*api.ReplicaProgress
	// HasQuorumKeptRunning reports whether a quorum without restartedIDs has an entry that has followed the
	// latest increase of a count.
	HasQuorumKeptRunning(restartedIDs []uint64) bool
}

// ClusterView is what the node's directory holds, which may be outdated.
type ClusterView interface {
	// ListRoutes returns the known user partitions that overlap [start, end), in key order.
	ListRoutes(start, end []byte) []*api.Route
	// IsKnownPartition reports whether CallPartition has a route to partitionID.
	// The route of a recent split may still be missing.
	IsKnownPartition(partitionID uint64) bool
	// IsActive reports whether the leader may write or send feature.
	IsActive(feature format.Feature) bool
}
