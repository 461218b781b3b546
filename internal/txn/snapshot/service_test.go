package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/cut"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// fixture is a Service on a partition without a restore, a cleanup or an outage.
type fixture struct {
	*servicetest.Replica
	snapshots *Service
	// waiters holds the callbacks of WaitForOutcome.
	waiters []func()
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: servicetest.NewReplica(t)}
	leader := f.NewLeadership()
	f.snapshots = NewService(leader, Dependencies{
		Peers: f, Cluster: f, Prepared: f, Cuts: cut.NewService(leader, f, f, nil, &cut.Groups{}), Cleaner: f, RestoreLock: f,
		WaitingReads: service.NewWaitingReads(leader), Unpins: &UnpinQueue{},
	})
	return f
}

func (f *fixture) WaitForOutcome(_ api.TransactionID, resume func()) {
	f.waiters = append(f.waiters, resume)
}

func (*fixture) RefuseIfBlocked(service.Call, api.TransactionID) bool { return false }
func (*fixture) MayBeBlocked() bool                                   { return false }
func (*fixture) RejectIfLocked(service.Call) bool                     { return false }
func (*fixture) SchedulePinCheck()                                    {}
func (*fixture) StartCleanup()                                        {}

func (f *fixture) sendRequest(request *api.Request) *api.Response {
	return f.Send(f.snapshots.HandleCall, request).Response
}

func (f *fixture) requireError(request *api.Request, expected api.ErrorCode) {
	f.Helper()
	require.Equal(f, expected, f.sendRequest(request).GetError().GetCode())
}

func newPin(snapshotID uint64) *api.Request {
	return &api.Request{Body: &api.Request_Pin{Pin: &api.Pin{SnapshotId: snapshotID, TimeoutMs: 5000}}, PinRange: &api.RangeRead{}}
}

func newUnpin(snapshotID uint64) *api.Request {
	return &api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: snapshotID}}}
}

// newRead reads key "a" of snapshot 1.
func newRead(timestamp int64) *api.Request {
	return &api.Request{Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte("a")}, SnapshotId: 1, Timestamp: timestamp}}}
}

// newRecord writes key "a".
func (f *fixture) newRecord(value string) *logpb.TransactionRecord {
	id := api.NewTransactionID(1, f.GetRandom(), 1)
	return &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{{Key: []byte("a"), Value: []byte(value)}}}
}

func (f *fixture) commitValue(value string) {
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Commit{Commit: f.newRecord(value)}})
}

func getValue(response *api.Response) string { return string(response.Result.Values[0].Value) }

func TestReadOmitsLaterCommits(t *testing.T) {
	f := newFixture(t)
	f.commitValue("1")
	timestamp := f.sendRequest(newPin(1)).Timestamp
	f.commitValue("2")
	require.Equal(t, "1", getValue(f.sendRequest(newRead(timestamp))))
}

func TestPinIncludesPreparedWriterWithHigherTimestamp(t *testing.T) {
	const commitTimestamp = 100
	f := newFixture(t)
	record := f.newRecord("1")
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: record}})
	call := f.Send(f.snapshots.HandleCall, newPin(1))
	require.False(t, call.IsAnswered)

	outcome := &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: commitTimestamp}
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Finish{Finish: &api.Finish{TransactionId: record.Id, Outcome: outcome}}})
	f.waiters[0]()
	require.EqualValues(t, commitTimestamp, call.Response.Timestamp)
}

func TestReadAboveItsCutsIsExpired(t *testing.T) {
	f := newFixture(t)
	f.commitValue("1")
	timestamp := f.sendRequest(newPin(1)).Timestamp
	for _, cutTimestamp := range []int64{timestamp + 1, timestamp + 2} {
		f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Cut{Cut: &api.CutRecord{SnapshotId: 1, Timestamp: cutTimestamp}}})
	}
	require.Equal(t, "1", getValue(f.sendRequest(newRead(timestamp+2))))
	f.requireError(newRead(timestamp+3), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
}

func TestReadAdvancesClockOnlyToThatOfAnotherPartition(t *testing.T) {
	f := newFixture(t)
	f.Routes = []*api.Route{{Partition: &api.Descriptor{Id: 1}}, {Partition: &api.Descriptor{Id: 2}}}
	skewedClock := f.GetWallTime() + int64(service.MaxClockLead/2)
	f.sendRequest(newPin(1))
	f.requireError(newRead(skewedClock), api.ErrorCode_ERROR_CODE_OVERLOADED)
	f.AnswerPeerCalls(&api.Response{CutReply: &api.CutReply{Accepted: true, Clock: skewedClock}})
	f.requireError(newRead(skewedClock+1), api.ErrorCode_ERROR_CODE_OVERLOADED)
	require.Empty(t, getValue(f.sendRequest(newRead(skewedClock))))
	require.Equal(t, skewedClock, f.Partition.State.Clock)
}

func TestRenewalRecreatesNoPinAfterLoss(t *testing.T) {
	f := newFixture(t)
	f.Partition.State.LostBefore = servicetest.StartTime
	renewal := newPin(1)
	renewal.PinRange = &api.RangeRead{Start: []byte{0}, End: []byte{0}}
	f.requireError(renewal, api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
	require.Nil(t, f.Partition.History.GetPin(1))
}

func TestRepeatedUnpinNeedsLeadershipAndCurrentRange(t *testing.T) {
	f := newFixture(t)
	unconfirmed := &servicetest.Call{Request: newUnpin(1)}
	f.snapshots.HandleCall(unconfirmed)
	require.False(t, unconfirmed.IsAnswered)

	f.sendRequest(newPin(1))
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Split{Split: &api.Split{Key: []byte("m"), ChildId: 2}}})
	outdated := &servicetest.Call{Request: newUnpin(1)}
	outdated.Request.RangeGeneration = 1
	f.snapshots.HandleCall(outdated)
	require.Equal(t, api.ErrorCode_ERROR_CODE_RANGE_CHANGED, outdated.Response.GetError().GetCode())
}

func TestWaitingUnpinsOfPartitionShareOneRound(t *testing.T) {
	const snapshotCount = 10 * unpinBatchCount
	f := newFixture(t)
	for snapshotID := uint64(1); snapshotID <= snapshotCount; snapshotID++ {
		f.sendRequest(newPin(snapshotID))
	}
	for snapshotID := uint64(1); snapshotID <= snapshotCount; snapshotID++ {
		f.snapshots.HandleCall(&servicetest.Call{Request: newUnpin(snapshotID)})
	}
	for range 2 {
		round := f.Pending
		f.Pending = nil
		for _, apply := range round {
			apply()
		}
		f.Environment.Loop.RunTurn()
	}
	require.Empty(t, f.Partition.State.Pins)
}
