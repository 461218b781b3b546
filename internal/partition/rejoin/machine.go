package rejoin

import (
	"log/slog"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/util/pacing"
)

// Config describes the node and the event loop of a Service.
type Config struct {
	NodeID uint64
	// JoinAddresses are the witnesses of a sole voter.
	JoinAddresses []string
	Loop          *eventloop.Loop
	Metrics       *metrics.Counters
	Logger        *slog.Logger
	Directory     *directory.Directory
	IntactRanges  *IntactRanges
	Receipts      *Receipts
	DiskCheck     *DiskCheck
	GetRandom     func() uint64
	GetView       func() liveness.View
	// SendMessage must encode message on the loop, since that refers to the state of a log.
	SendMessage func(nodeID uint64, class env.Class, message *peerpb.PeerMessage)
}

// Service is shared by the machines of one event loop. It also answers for the loop's partitions
// that have no replica on this node.
type Service struct {
	Config
	// pacer spaces the repeated probes.
	pacer pacing.Pacer
	// emptyLogs holds the hard states of former empty replicas, by partition ID, until those exist again.
	emptyLogs map[uint64]*raftlog.Log
}

// NewService returns a Service without machines.
func NewService(config Config) *Service {
	return &Service{Config: config, emptyLogs: make(map[uint64]*raftlog.Log)}
}

// Target is the replica that a Machine admits to its partition.
type Target interface {
	// GetDescriptor returns that of the state or, without state, the newest one known.
	GetDescriptor() *api.Descriptor
	// GetAppliedState returns nil for an empty replica.
	GetAppliedState() *logpb.PartitionState
	ListLaggingVoters() []uint64
	// RequestTicks starts the calls of Machine.Tick and raftlog.Log.TickScheduledRecord.
	RequestTicks()
	// JoinGroup starts the consensus.Group, and then sends announcements.
	JoinGroup(announcements []consensus.Message)
	// HandlePeerRecovery precedes the first Raft message of another replica after its restart.
	HandlePeerRecovery(nodeID uint64)
}

// Machine decides when one replica may join its group, and for which logs it may then vote.
type Machine struct {
	service     *Service
	partitionID uint64
	log         *raftlog.Log
	group       *consensus.Group
	target      Target

	recovery   recovery
	loss       lossState
	comparison comparison
	diskCheck  diskCheckState
	isClosed   bool
}

// NewMachine returns a Machine that has not started. log inherits any hard state from KeepEmptyLog.
func (s *Service) NewMachine(partitionID uint64, log *raftlog.Log, group *consensus.Group, target Target) Machine {
	m := Machine{service: s, partitionID: partitionID, log: log, group: group, target: target, recovery: recovery{nonce: s.GetRandom()}}
	m.inheritVote()
	m.initializeRecoveryCount()
	m.publishFlags()
	return m
}

// Close ends the recovery of a replica that is removed or replaced.
func (m *Machine) Close() {
	m.isClosed = true
	m.releaseAwaitedVoters()
	m.publishFlags()
}

func (m *Machine) hasState() bool { return m.target.GetAppliedState() != nil }

func (m *Machine) getAppliedIndex() uint64 { return m.target.GetAppliedState().GetAppliedIndex() }

func (m *Machine) isVoter() bool {
	return m.target.GetAppliedState().GetPartition().HasVoter(m.service.NodeID)
}

func (m *Machine) getNewestDescriptor() *api.Descriptor {
	return m.service.Directory.GetNewestDescriptor(m.target.GetDescriptor())
}
