package cut

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// Records tells a cut about the transactions of its partition.
type Records interface {
	// ListProposedPrepares returns the IDs and participants of the prepare records that are not applied yet.
	ListProposedPrepares() []*logpb.TransactionRecord
	// HasOutcome reports whether id, which is not prepared, has ended on this partition.
	HasOutcome(id api.TransactionID) bool
}

// Groups holds the groups of all cuts on one event loop. The zero value is empty.
type Groups struct {
	groupsByCutID map[uint64]*cutGroup
	// servicesByPartitionID holds the Services that are not closed.
	servicesByPartitionID map[uint64]*Service
}

// Service is one leader's part in all cuts, as their member and as their coordinator.
type Service struct {
	leader  *service.Leadership
	peers   service.PartitionCaller
	cluster service.ClusterView
	records Records
	groups  *Groups

	coordinatorsBySnapshotID map[uint64]*cutCoordinator
	members                  []*cutMember
	barriers                 barrierState
	barrierBatcher           barrierBatcher
}

// NewService returns a Service that can join groups until its Close.
func NewService(leader *service.Leadership, peers service.PartitionCaller, cluster service.ClusterView, records Records, groups *Groups) *Service {
	s := &Service{leader: leader, peers: peers, cluster: cluster, records: records, groups: groups, coordinatorsBySnapshotID: make(map[uint64]*cutCoordinator)}
	if groups.servicesByPartitionID == nil {
		groups.servicesByPartitionID = make(map[uint64]*Service)
	}
	groups.servicesByPartitionID[leader.PartitionID] = s
	return s
}

// HandleCall executes an api.Cut.
func (s *Service) HandleCall(call service.Call) {
	executeCall(s.leader, call, s.handleCut)
}

// Tick implements service.Service.
func (s *Service) Tick(isSweepDue bool) (isBusy bool) {
	if isSweepDue {
		s.ForgetUnpinned()
	}
	return len(s.coordinatorsBySnapshotID) > 0
}

// Freeze implements service.Service.
func (s *Service) Freeze() { s.proposeReleasedCuts() }
