package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

const fiftyYears = int64(50 * 365 * 24 * time.Hour)

func newCutRequest(step *api.Cut) *api.Request {
	return &api.Request{Body: &api.Request_Cut{Cut: step}}
}

// startBarrier pins snapshot 1, and takes a cut of it up to the release, whose request it returns.
func (f *fixture) startBarrier(timestamp int64) *api.Request {
	f.send(newPin(1))
	step := &api.Cut{Step: api.CutStep_CUT_STEP_SURVEY, SnapshotId: 1, CutId: 7, RangeGeneration: 1, AttemptNumber: 1, PartitionIds: []uint64{1}, HoldTimeoutMs: 100}
	step.GroupId = f.send(newCutRequest(step)).Response.CutReply.GroupId
	for _, step.Step = range []api.CutStep{api.CutStep_CUT_STEP_PROBE, api.CutStep_CUT_STEP_HOLD} {
		require.True(f, f.send(newCutRequest(step)).Response.CutReply.Accepted)
	}
	step.Step, step.Timestamp = api.CutStep_CUT_STEP_RELEASE, timestamp
	return newCutRequest(step)
}

// timestampSenders holds each way in which a client states a timestamp that can reach the partition's clock.
var timestampSenders = map[string]func(f *fixture, timestamp int64){
	"finish": func(f *fixture, timestamp int64) {
		txn := f.begin()
		txn.prepare()
		txn.finishCommitted(timestamp)
	},
	"previous commit": func(f *fixture, timestamp int64) {
		txn := f.begin()
		f.send(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: txn.header, Participants: []uint64{1}, PreviousTimestamp: timestamp}}})
	},
	"snapshot read": func(f *fixture, timestamp int64) {
		f.send(newPin(1))
		f.send(newRead("a", 1, timestamp))
	},
	"clock read": func(f *fixture, timestamp int64) {
		f.send(newCutRequest(&api.Cut{Step: api.CutStep_CUT_STEP_READ_CLOCK, Timestamp: timestamp}))
	},
	"release at the leader": func(f *fixture, timestamp int64) { f.send(f.startBarrier(timestamp)) },
	"release at the loop": func(f *fixture, timestamp int64) {
		require.True(f, f.resources.CutGroups.HandleCall(&servicetest.Call{Request: f.startBarrier(timestamp)}))
	},
	"relayed reply": func(f *fixture, timestamp int64) {
		f.Partition.State.Partition.Start = []byte("a")
		f.Routes = []*api.Route{{Partition: &api.Descriptor{Id: 2, End: []byte("a")}}}
		pin := newPin(1)
		pin.PinRange = &api.RangeRead{}
		f.send(pin)
		// Partition 2 is silent, so the coordinator asks the client.
		poll := f.send(newCutRequest(&api.Cut{Step: api.CutStep_CUT_STEP_RELAY, SnapshotId: 1}))
		for range 500 {
			if f.advanceTime(time.Millisecond); poll.IsAnswered {
				next := &api.Cut{Step: api.CutStep_CUT_STEP_RELAY, SnapshotId: 1}
				for _, relayed := range poll.Response.GetCutReply().GetRelayedRequests() {
					next.RelayedReplies = append(next.RelayedReplies, &api.RelayedCutReply{Id: relayed.Id, Reply: &api.CutReply{Accepted: true, GroupId: 5, Clock: timestamp}})
				}
				poll = f.send(newCutRequest(next))
			}
		}
	},
}

func TestClientAdvancesClockByAtMostOneSecond(t *testing.T) {
	for name, send := range timestampSenders {
		t.Run(name, func(t *testing.T) {
			for lead, isAccepted := range map[int64]bool{int64(time.Second): true, int64(2 * time.Second): false, fiftyYears: false} {
				f := newFixture(t)
				timestamp := f.GetWallTime() + lead
				send(f, timestamp)
				f.advanceTime(service.RetryInterval)
				commitTimestamp := f.requireState(f.begin().commit(newPut("a", "1")), committed).Timestamp
				require.Equal(t, isAccepted, commitTimestamp > timestamp, "a later commit follows a timestamp with the lead %v", time.Duration(lead))
			}
		})
	}
}

func TestPartitionAdvancesClockBeyondClientLimit(t *testing.T) {
	f := newFixture(t)
	timestamp := f.GetWallTime() + fiftyYears
	f.manager.Handle(&servicetest.Call{Request: newCutRequest(&api.Cut{Step: api.CutStep_CUT_STEP_READ_CLOCK, Timestamp: timestamp}), IsFromPartition: true})
	f.RunPending()
	require.Equal(t, timestamp, f.Partition.State.Clock)

	// Payments between partitions whose clocks are ahead need no resolution.
	txn := f.begin()
	txn.finishCommitted(txn.prepare(newPut("a", "1")) + 100)
	f.requireValue("a", "1")
}

func TestSignedTimestampPassesThroughClient(t *testing.T) {
	sender := newFixture(t)
	sender.Partition.State.Clock = sender.GetWallTime() + fiftyYears
	reply := sender.send(newCutRequest(&api.Cut{Step: api.CutStep_CUT_STEP_READ_CLOCK})).Response.CutReply
	for _, testCase := range []struct {
		timestamp  int64
		key        api.SigningKey
		isAccepted bool
	}{{reply.Clock, api.SigningKey{}, true}, {reply.Clock + 1, api.SigningKey{}, false}, {reply.Clock, api.SigningKey{1}, false}} {
		f := newFixture(t)
		f.resources.SigningKey = testCase.key
		f.send(newCutRequest(&api.Cut{Step: api.CutStep_CUT_STEP_READ_CLOCK, Timestamp: testCase.timestamp, TimestampSignature: reply.ClockSignature}))
		require.Equal(t, testCase.isAccepted, f.Partition.State.Clock == testCase.timestamp, "%+v", testCase)
	}
}

func TestFinishBeyondClientLimitIsResolvedAtOnce(t *testing.T) {
	f := newFixture(t)
	txn := f.beginWithRemoteCoordinator()
	outcome := &api.Outcome{State: committed, Timestamp: txn.prepare(newPut("a", "1")) + int64(time.Hour), Participants: []uint64{1, 2}}
	txn.sendFinish(outcome)
	f.AnswerPeerCalls(&api.Response{Outcome: outcome})
	f.requireValue("a", "1")
	require.Equal(t, outcome.Timestamp, f.Partition.State.Clock)
}
