package service

import (
	"time"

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

// PeerRecovery is the latest restart of another replica of the partition, whose disk may be an old copy.
type PeerRecovery struct {
	// Time is when the local replica learned of it, on the clock of its loop.
	Time time.Duration
	// LeaderClock is the applied clock at Time if the local replica was serving and has succeeded itself, or 0.
	// The entries that it had proposed without a quorum have advanced the clock since.
	LeaderClock int64
	// CommittedClock is that of the last entry which the leader knew to be committed at its election, or 0.
	// A deposed leader may have proposed the later ones after a lost history.
	CommittedClock int64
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
