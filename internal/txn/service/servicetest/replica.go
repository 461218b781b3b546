// Package servicetest runs a txn.Manager, or one of its services, on a partition in memory.
package servicetest

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/wallclock"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// StartTime is the wall clock at Replica.Now 0.
const StartTime = int64(1e18)

// Replica is the leader of partition 1, and its env.Runtime. Its log is applied only by RunPending.
type Replica struct {
	testing.TB
	env.Runtime
	Environment *service.Environment
	Store       *storage.Store
	Partition   *storage.Partition

	Now         time.Duration
	Term        uint64
	RandomCount uint64
	// FormatVersion is the cluster's active version.
	FormatVersion uint32
	// LastPartitionID is the highest ID in the node's directory.
	LastPartitionID uint64
	// Routes is the result of ListRoutes.
	Routes []*api.Route
	// RecoveryCounts and IsQuorumRunning are the results of service.RestartView.
	RecoveryCounts  []*api.ReplicaProgress
	IsQuorumRunning bool
	// ExpediteCount counts the calls of ExpediteProposals.
	ExpediteCount int
	// DefersProposals is the result of DeferProposal.
	DefersProposals bool
	// Pending holds proposals, confirmations, bulk jobs and background jobs.
	Pending []func()
	// PeerCalls holds the requests to other partitions.
	PeerCalls []PeerCall
}

// PeerCall is a request to another partition. Answered may be nil.
type PeerCall struct {
	PartitionID uint64
	Request     *api.Request
	Answered    func(*api.Response)
}

// NewReplica returns the leader of an empty partition with all keys.
func NewReplica(t testing.TB) *Replica {
	return NewReplicaOn(t, engine.NewMemory(), &service.Environment{})
}

// NewReplicaOn is NewReplica on the empty engine target. It initializes environment.
func NewReplicaOn(t testing.TB, target engine.Engine, environment *service.Environment) *Replica {
	descriptor := &api.Descriptor{Id: 1, RangeGeneration: 1, Voters: []uint64{1}}
	storage.Initialize(target, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{descriptor}})
	r := &Replica{
		TB: t, Environment: environment, Store: storage.NewStore(target, 1<<10),
		Now: time.Second, Term: 1, FormatVersion: format.LatestVersion, LastPartitionID: 3,
	}
	*environment = service.Environment{
		Settings: service.Settings{
			SpillBytes: 1 << 10, EscalationBytes: 1 << 10, BulkBytes: 1 << 10, StepBytes: 4 << 20, CleanupCount: 4, BufferBytes: 1 << 30, Retention: time.Minute,
			AbortFenceDelay: 10 * time.Second, FencedAbortCount: 256,
		},
		Loop: eventloop.New(func() time.Duration { return r.Now }, func() {}), Runtime: r, Metrics: &metrics.Counters{},
		GetClampedTime: r.GetWallTime, ClockPeak: &wallclock.Peak{},
	}
	r.Partition = r.Store.Load(1, r.Now)
	return r
}

// NewLeadership returns one without transactions.
func (r *Replica) NewLeadership() *service.Leadership {
	return new(service.NewLeadership(r.Environment, r.Partition, r, func() {}))
}

func (r *Replica) GetWallTime() int64 { return StartTime + int64(r.Now) }

func (r *Replica) GetRandom() uint64 {
	r.RandomCount++
	return r.RandomCount << 32
}

func (r *Replica) Go(job func())                              { r.Pending = append(r.Pending, job) }
func (r *Replica) ConfirmLeadership(confirmed func())         { r.Go(confirmed) }
func (r *Replica) ScheduleBulk(_ int, ready func())           { r.Go(ready) }
func (r *Replica) LimitToCopiedEntries(timestamp int64) int64 { return timestamp }
func (r *Replica) DeferProposal() bool                        { return r.DefersProposals }
func (r *Replica) ExpediteProposals()                         { r.ExpediteCount++ }

func (r *Replica) IsKnownPartition(partitionID uint64) bool { return partitionID <= r.LastPartitionID }
func (r *Replica) ListRoutes(_, _ []byte) []*api.Route      { return r.Routes }

func (r *Replica) ListRecoveryCounts() []*api.ReplicaProgress { return slices.Clone(r.RecoveryCounts) }
func (r *Replica) HasQuorumKeptRunning([]uint64) bool         { return r.IsQuorumRunning }

func (r *Replica) IsActive(feature format.Feature) bool {
	return format.IsActive(feature, r.FormatVersion)
}

func (r *Replica) CallPartition(partitionID uint64, request *api.Request, answered func(*api.Response)) {
	r.PeerCalls = append(r.PeerCalls, PeerCall{partitionID, request, answered})
}

func (r *Replica) CallPartitionVia(partitionID, nodeID uint64, request *api.Request, answered func(*api.Response, uint64)) {
	r.CallPartition(partitionID, request, func(response *api.Response) { answered(response, nodeID) })
}

func (r *Replica) Propose(command *logpb.Command, applied func(storage.Effects)) {
	encoded := api.MustMarshal(command)
	if len(encoded) >= api.MaxPeerMessageBytes {
		r.Fatalf("an entry has %d bytes, expected less than a peer message's %d", len(encoded), api.MaxPeerMessageBytes)
	}
	r.Go(func() { applied(r.ApplyCommand(api.MustUnmarshal(encoded, &logpb.Command{}))) })
}

// ApplyCommand applies an entry at once, as if an earlier leader had proposed it.
func (r *Replica) ApplyCommand(command *logpb.Command) storage.Effects {
	state := r.Partition.State
	clock := state.Clock
	effects := r.Partition.Apply(storage.Entry{Index: state.AppliedIndex + 1, Term: r.Term, Command: command}, r.Now)
	if state.Clock < clock {
		r.Fatalf("the clock fell from %d to %d", clock, state.Clock)
	}
	return effects
}

// RunPending runs Pending until it is empty, and the loop for as long as background reads need it.
func (r *Replica) RunPending() {
	for loop := r.Environment.Loop; len(r.Pending) > 0 || r.Environment.HasBackgroundReads() && loop.GetBacklog() > 0; {
		if len(r.Pending) == 0 {
			loop.RunTurn()
			continue
		}
		callback := r.Pending[0]
		r.Pending = r.Pending[1:]
		callback()
	}
}

// AnswerPeerCalls gives response to all calls to other partitions.
func (r *Replica) AnswerPeerCalls(response *api.Response) {
	calls := r.PeerCalls
	r.PeerCalls = nil
	for _, call := range calls {
		if call.Answered != nil {
			call.Answered(response)
		}
	}
	r.RunPending()
}

// Send passes request to handle, routed by the partition's current range, and then calls RunPending.
func (r *Replica) Send(handle func(service.Call), request *api.Request) *Call {
	request.RangeGeneration = r.Partition.State.Partition.RangeGeneration
	call := &Call{Request: request, ArrivalTime: r.Now}
	handle(call)
	r.RunPending()
	return call
}
