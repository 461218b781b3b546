package txn

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

const (
	prepared  = api.TransactionState_TRANSACTION_STATE_PREPARED
	committed = api.TransactionState_TRANSACTION_STATE_COMMITTED
	aborted   = api.TransactionState_TRANSACTION_STATE_ABORTED
	expired   = api.TransactionState_TRANSACTION_STATE_EXPIRED

	clusterTag = api.TransactionTag(1)
)

// fixture is a Manager on the leader of partition 1.
type fixture struct {
	*servicetest.Replica
	resources Resources
	engine    *meteredEngine
	manager   *Manager
	// replica is that of manager. A test may put a wrapper of the fixture in it.
	replica struct{ Replica }
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{engine: &meteredEngine{Engine: engine.NewMemory()}}
	f.Replica = servicetest.NewReplicaOn(t, f.engine, &f.resources.Environment)
	f.resources.ClusterTag, f.resources.GetRoute = clusterTag, func(uint64) *api.Route { return nil }
	f.resources.Leases = &lease.Table{}
	f.startTerm()
	return f
}

func (f *fixture) GetDiskShortage() DiskShortage { return DiskShortage{} }

func (f *fixture) GetBacklog() Backlog { return BacklogNone }

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.Now + duration; f.Now < end; {
		f.Now = min(end, f.Now+service.RetryInterval)
		f.resources.Loop.RunTurn()
		f.manager.Tick()
		f.RunPending()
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
	f.Store.Flush()
	f.Partition, f.Pending, f.PeerCalls = f.Store.Load(1, f.Now), nil, nil
	f.Term++
	handoff := f.Partition.Handoff.GetSealedChunks()
	f.ApplyCommand(nil)
	f.manager = NewManager(&f.resources, f.Partition)
	f.replica.Replica = f
	f.manager.Start(&f.replica, handoff)
	f.RunPending()
}

func (f *fixture) logChunk(chunk *logpb.HandoffChunk) {
	f.Propose(&logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}}, func(storage.Effects) {})
}

func (f *fixture) switchLeader() {
	for _, chunk := range f.manager.Freeze() {
		f.logChunk(chunk)
	}
	f.RunPending()
	f.startTerm()
}

// submit validates and handles a copy of request, without applying the log.
func (f *fixture) submit(request *api.Request) *servicetest.Call {
	call := &servicetest.Call{Request: proto.CloneOf(request), ArrivalTime: f.Now}
	call.Request.RangeGeneration = 1
	if err := requests.Validate(call.Request, f.Partition.State.Partition); err != nil {
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "%v", err))
	} else {
		f.manager.Handle(call)
	}
	return call
}

func (f *fixture) send(request *api.Request) *servicetest.Call {
	call := f.submit(request)
	f.RunPending()
	return call
}

func (f *fixture) requireState(call *servicetest.Call, expected api.TransactionState) *api.Outcome {
	f.Helper()
	outcome := call.Response.GetOutcome()
	if outcome == nil || outcome.State != expected {
		f.Fatalf("response is {%v}, expected state %s", call.Response, expected)
	}
	return outcome
}

func (f *fixture) requireAbort(call *servicetest.Call, expected api.AbortCause) {
	f.Helper()
	if actual := f.requireState(call, aborted).Cause; actual != expected {
		f.Fatalf("abort cause is %s, expected %s", actual, expected)
	}
}

func (f *fixture) requireError(call *servicetest.Call, expected api.ErrorCode) {
	f.Helper()
	if call.Response.GetError().GetCode() != expected {
		f.Fatalf("response is {%v}, expected error %s", call.Response, expected)
	}
}

func (f *fixture) requireWaiting(call *servicetest.Call) *servicetest.Call {
	f.Helper()
	if call.IsAnswered {
		f.Fatalf("response is {%v}, expected the request to wait", call.Response)
	}
	return call
}

// requireResult checks the first value of a response. "" stands for an absent key.
func (f *fixture) requireResult(call *servicetest.Call, expected string) {
	f.Helper()
	if values := call.Response.GetResult().GetValues(); len(values) == 0 || string(values[0].Value) != expected {
		f.Fatalf("response is {%v}, expected value %q", call.Response, expected)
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

// testTransaction builds the requests of a client. A later one is younger.
type testTransaction struct {
	*fixture
	header *api.TransactionHeader
}

func (f *fixture) begin() *testTransaction {
	id := clusterTag.Mark(api.NewTransactionID(f.GetWallTime(), f.GetRandom()>>32, 1))
	return &testTransaction{f, &api.TransactionHeader{Id: id[:], Priority: id.StartTime() + int64(f.RandomCount), TimeoutMs: 5000}}
}

func (t *testTransaction) execute(statement *api.Statement) *servicetest.Call {
	t.header.Sequence++
	statement.Header = t.header
	call := t.send(&api.Request{Body: &api.Request_Statement{Statement: statement}})
	if epoch := call.Response.GetEpoch(); epoch != 0 {
		t.header.Epoch = epoch
	}
	return call
}

func (t *testTransaction) readKey(key string) *servicetest.Call {
	return t.execute(&api.Statement{Keys: []*api.KeyRead{{Key: []byte(key)}}})
}

func (t *testTransaction) putRow(key, value string) *servicetest.Call {
	return t.execute(&api.Statement{Mutations: []*api.Mutation{newPut(key, value)}})
}

func (t *testTransaction) submitCommit(participants []uint64, mutations ...*api.Mutation) *servicetest.Call {
	t.header.Sequence++
	return t.submit(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: t.header, Participants: participants, Mutations: mutations}}})
}

func (t *testTransaction) sendCommit(participants []uint64, mutations []*api.Mutation) *servicetest.Call {
	call := t.submitCommit(participants, mutations...)
	t.RunPending()
	return call
}

func (t *testTransaction) commit(mutations ...*api.Mutation) *servicetest.Call {
	return t.sendCommit([]uint64{1}, mutations)
}

// prepare commits with partition 2, and returns the prepare timestamp.
func (t *testTransaction) prepare(mutations ...*api.Mutation) int64 {
	t.Helper()
	return t.requireState(t.sendCommit([]uint64{1, 2}, mutations), prepared).Timestamp
}

func (t *testTransaction) sendFinish(outcome *api.Outcome) *servicetest.Call {
	return t.send(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: t.header.Id, Outcome: outcome}}})
}

func (t *testTransaction) finishCommitted(timestamp int64) *servicetest.Call {
	return t.sendFinish(&api.Outcome{State: committed, Timestamp: timestamp, Participants: []uint64{1, 2}})
}

func (t *testTransaction) forceOutcome() *servicetest.Call {
	return t.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: t.header.Id, Settle: true}}})
}
