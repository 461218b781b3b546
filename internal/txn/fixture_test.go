package txn

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	prepared  = api.TransactionState_TRANSACTION_STATE_PREPARED
	committed = api.TransactionState_TRANSACTION_STATE_COMMITTED
	aborted   = api.TransactionState_TRANSACTION_STATE_ABORTED
	expired   = api.TransactionState_TRANSACTION_STATE_EXPIRED

	// startTime is the wall clock when a fixture starts.
	startTime = int64(1e18)

	clusterTag = api.TransactionTag(1)
)

// fixture is the leader of partition 1, as a Manager's Replica and Runtime. Its
// log is applied only by runPending.
type fixture struct {
	testing.TB
	env.Runtime
	resources Resources
	engine    *meteredEngine
	store     *storage.Store
	partition *storage.Partition
	manager   *Manager
	// replica is that of manager. A test may put a wrapper of the fixture in it.
	replica struct{ Replica }

	now         time.Duration
	term        uint64
	randomCount uint64
	// formatVersion is the cluster's active version.
	formatVersion uint32
	// lastPartitionID is the highest ID in the node's directory.
	lastPartitionID uint64
	// expediteCount counts the calls of ExpediteProposals.
	expediteCount int
	// pending holds proposals, confirmations and bulk jobs.
	pending []func()
	// peerCalls holds the requests to other partitions.
	peerCalls []peerCall
}

type peerCall struct {
	request  *api.Request
	answered func(*api.Response)
}

type testCall struct {
	request     *api.Request
	response    *api.Response
	isAnswered  bool
	arrivalTime time.Duration
	// reservedBytes is the size of the last result that the call has reserved.
	reservedBytes int
}

func (c *testCall) GetRequest() *api.Request { return c.request }

func (c *testCall) GetArrivalTime() time.Duration { return c.arrivalTime }

func (c *testCall) ReserveResult(byteCount int, _ func()) bool {
	c.reservedBytes = byteCount
	return true
}

func (c *testCall) WaitForResultMemory(_ int, read func()) { read() }

func (c *testCall) Respond(response *api.Response) {
	if !c.isAnswered {
		c.response, c.isAnswered = response, true
	}
}

func newFixture(t testing.TB) *fixture {
	memory := &meteredEngine{Engine: engine.NewMemory()}
	descriptor := &api.Descriptor{Id: 1, RangeGeneration: 1, Voters: []uint64{1}}
	storage.Initialize(memory, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{descriptor}})
	f := &fixture{TB: t, engine: memory, store: storage.NewStore(memory, 1<<10), now: time.Second, term: 1, formatVersion: format.LatestVersion, lastPartitionID: 3}
	f.resources = Resources{
		Environment: service.Environment{
			Settings: Settings{SpillBytes: 1 << 10, EscalationBytes: 1 << 10, BulkBytes: 1 << 10, StepBytes: 4 << 20, CleanupCount: 4, BufferBytes: 1 << 30, Retention: time.Minute},
			Loop:     eventloop.New(func() time.Duration { return f.now }, func() {}), Runtime: f, Metrics: &metrics.Counters{},
		},
	}
	f.resources.ClusterTag, f.resources.GetRoute = clusterTag, func(uint64) *api.Route { return nil }
	f.partition = f.store.Load(1, f.now)
	f.startTerm()
	return f
}

func (f *fixture) GetWallTime() int64            { return startTime + int64(f.now) }
func (f *fixture) GetDiskState() api.DiskState   { return api.DiskState_DISK_STATE_NORMAL }
func (f *fixture) GetDiskShortage() DiskShortage { return DiskShortage{} }

func (f *fixture) IsKnownPartition(partitionID uint64) bool { return partitionID <= f.lastPartitionID }

func (f *fixture) GetBacklog() Backlog { return BacklogNone }

func (f *fixture) IsActive(feature format.Feature) bool {
	return format.IsActive(feature, f.formatVersion)
}

func (f *fixture) ExpediteProposals() { f.expediteCount++ }

func (f *fixture) Go(job func()) { f.pending = append(f.pending, job) }

func (f *fixture) GetRandom() uint64 {
	f.randomCount++
	return f.randomCount << 32
}

func (f *fixture) ConfirmLeadership(confirmed func()) { f.pending = append(f.pending, confirmed) }
func (f *fixture) ScheduleBulk(_ int, ready func())   { f.pending = append(f.pending, ready) }

func (f *fixture) CallPartition(_ uint64, request *api.Request, answered func(*api.Response)) {
	f.peerCalls = append(f.peerCalls, peerCall{request, answered})
}

func (f *fixture) CallPartitionVia(partitionID, nodeID uint64, request *api.Request, answered func(*api.Response, uint64)) {
	f.CallPartition(partitionID, request, func(response *api.Response) { answered(response, nodeID) })
}

func (f *fixture) ListRoutes(_, _ []byte) []*api.Route { return nil }

func (f *fixture) Propose(command *logpb.Command, applied func(storage.Effects)) {
	encoded := api.MustMarshal(command)
	if len(encoded) >= api.MaxPeerMessageBytes {
		f.Fatalf("an entry has %d bytes, expected less than a peer message's %d", len(encoded), api.MaxPeerMessageBytes)
	}
	f.pending = append(f.pending, func() { applied(f.applyCommand(api.MustUnmarshal(encoded, &logpb.Command{}))) })
}

func (f *fixture) applyCommand(command *logpb.Command) storage.Effects {
	clock := f.partition.State.Clock
	effects := f.partition.Apply(storage.Entry{Index: f.partition.State.AppliedIndex + 1, Term: f.term, Command: command}, f.now)
	if f.partition.State.Clock < clock {
		f.Fatalf("the clock fell from %d to %d", clock, f.partition.State.Clock)
	}
	return effects
}

func (f *fixture) runPending() {
	for len(f.pending) > 0 || f.resources.HasBackgroundReads() && f.resources.Loop.GetBacklog() > 0 {
		if len(f.pending) == 0 {
			f.resources.Loop.RunTurn()
			continue
		}
		callback := f.pending[0]
		f.pending = f.pending[1:]
		callback()
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now = min(end, f.now+service.RetryInterval)
		f.resources.Loop.RunTurn()
		f.manager.Tick()
		f.runPending()
	}
}

// startTerm loses the pending proposals, and starts a leader from the engine.
func (f *fixture) startTerm() {
	if f.manager != nil {
		f.manager.Close()
	}
	if f.resources.GetMemoryBytes() != 0 {
		f.Fatalf("the memory is %d bytes without a Manager, expected 0", f.resources.GetMemoryBytes())
	}
	f.store.Flush()
	f.partition, f.pending, f.peerCalls = f.store.Load(1, f.now), nil, nil
	f.term++
	handoff := f.partition.Handoff.GetSealedChunks()
	f.applyCommand(nil)
	f.manager = NewManager(&f.resources, f.partition)
	f.replica.Replica = f
	f.manager.Start(&f.replica, handoff)
	f.runPending()
}

func (f *fixture) logChunk(chunk *logpb.HandoffChunk) {
	f.Propose(&logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}}, func(storage.Effects) {})
}

func (f *fixture) switchLeader() {
	for _, chunk := range f.manager.Freeze() {
		f.logChunk(chunk)
	}
	f.runPending()
	f.startTerm()
}

// submit validates and handles a copy of request, without applying the log.
func (f *fixture) submit(request *api.Request) *testCall {
	call := &testCall{request: proto.CloneOf(request), arrivalTime: f.now}
	call.request.RangeGeneration = 1
	if err := requests.Validate(call.request, f.partition.State.Partition); err != nil {
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "%v", err))
	} else {
		f.manager.Handle(call)
	}
	return call
}

func (f *fixture) send(request *api.Request) *testCall {
	call := f.submit(request)
	f.runPending()
	return call
}

func (f *fixture) requireState(call *testCall, expected api.TransactionState) *api.Outcome {
	f.Helper()
	outcome := call.response.GetOutcome()
	if outcome == nil || outcome.State != expected {
		f.Fatalf("response is {%v}, expected state %s", call.response, expected)
	}
	return outcome
}

func (f *fixture) requireAbort(call *testCall, expected api.AbortCause) {
	f.Helper()
	if actual := f.requireState(call, aborted).Cause; actual != expected {
		f.Fatalf("abort cause is %s, expected %s", actual, expected)
	}
}

func (f *fixture) requireError(call *testCall, expected api.ErrorCode) {
	f.Helper()
	if call.response.GetError().GetCode() != expected {
		f.Fatalf("response is {%v}, expected error %s", call.response, expected)
	}
}

func (f *fixture) requireWaiting(call *testCall) *testCall {
	f.Helper()
	if call.isAnswered {
		f.Fatalf("response is {%v}, expected the request to wait", call.response)
	}
	return call
}

// requireResult checks the first value of a response. "" stands for an absent key.
func (f *fixture) requireResult(call *testCall, expected string) {
	f.Helper()
	if values := call.response.GetResult().GetValues(); len(values) == 0 || string(values[0].Value) != expected {
		f.Fatalf("response is {%v}, expected value %q", call.response, expected)
	}
}

func (f *fixture) requireValue(key, expected string) {
	f.Helper()
	f.requireResult(f.send(newRead(key, 0, 0)), expected)
}

func newRead(key string, snapshotID uint64, timestamp int64) *api.Request {
	return &api.Request{Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte(key)}, SnapshotId: snapshotID, Timestamp: timestamp}}}
}

func newPin(snapshotID uint64) *api.Request {
	return &api.Request{Body: &api.Request_Pin{Pin: &api.Pin{SnapshotId: snapshotID, TimeoutMs: 5000}}}
}

func newPut(key, value string) *api.Mutation {
	return &api.Mutation{Key: []byte(key), Value: []byte(value)}
}

func newAdd(key string, delta int64) *api.Mutation {
	return &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: []byte(key), Delta: delta}
}

// transaction builds the requests of a client. A later one is younger.
type testTransaction struct {
	*fixture
	header *api.TransactionHeader
}

func (f *fixture) begin() *testTransaction {
	id := clusterTag.Mark(api.NewTransactionID(f.GetWallTime(), f.GetRandom()>>32, 1))
	return &testTransaction{f, &api.TransactionHeader{Id: id[:], Priority: id.StartTime() + int64(f.randomCount), TimeoutMs: 5000}}
}

func (t *testTransaction) execute(statement *api.Statement) *testCall {
	t.header.Sequence++
	statement.Header = t.header
	call := t.send(&api.Request{Body: &api.Request_Statement{Statement: statement}})
	if epoch := call.response.GetEpoch(); epoch != 0 {
		t.header.Epoch = epoch
	}
	return call
}

func (t *testTransaction) readKey(key string) *testCall {
	return t.execute(&api.Statement{Keys: []*api.KeyRead{{Key: []byte(key)}}})
}

func (t *testTransaction) putRow(key, value string) *testCall {
	return t.execute(&api.Statement{Mutations: []*api.Mutation{newPut(key, value)}})
}

func (t *testTransaction) submitCommit(participants []uint64, mutations ...*api.Mutation) *testCall {
	t.header.Sequence++
	return t.submit(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: t.header, Participants: participants, Mutations: mutations}}})
}

func (t *testTransaction) sendCommit(participants []uint64, mutations []*api.Mutation) *testCall {
	call := t.submitCommit(participants, mutations...)
	t.runPending()
	return call
}

func (t *testTransaction) commit(mutations ...*api.Mutation) *testCall {
	return t.sendCommit([]uint64{1}, mutations)
}

// prepare commits with partition 2, and returns the prepare timestamp.
func (t *testTransaction) prepare(mutations ...*api.Mutation) int64 {
	t.Helper()
	return t.requireState(t.sendCommit([]uint64{1, 2}, mutations), prepared).Timestamp
}

func (t *testTransaction) sendFinish(outcome *api.Outcome) *testCall {
	return t.send(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: t.header.Id, Outcome: outcome}}})
}

func (t *testTransaction) finishCommitted(timestamp int64) *testCall {
	return t.sendFinish(&api.Outcome{State: committed, Timestamp: timestamp, Participants: []uint64{1, 2}})
}

func (t *testTransaction) forceOutcome() *testCall {
	return t.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: t.header.Id, Settle: true}}})
}

// answerPeerCalls gives response to all calls to other partitions.
func (f *fixture) answerPeerCalls(response *api.Response) {
	calls := f.peerCalls
	f.peerCalls = nil
	for _, call := range calls {
		if call.answered != nil {
			call.answered(response)
		}
	}
	f.runPending()
}
