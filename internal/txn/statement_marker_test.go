package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func (t *testTransaction) newFirstDetachedStatement() *api.Request {
	t.header.Sequence = 1 << api.StatementNumberShift
	return &api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: t.header, Keys: []*api.KeyRead{{Key: []byte("a")}}}}}
}

func TestFirstDetachedStatementWaitsForOneMarker(t *testing.T) {
	f := newFixture(t)
	request, expectedIndex := f.begin().newFirstDetachedStatement(), f.Partition.State.AppliedIndex+1
	f.requireWaiting(f.submit(request))
	resent := f.requireWaiting(f.submit(request))
	f.RunPending()
	f.requireResult(resent, "")
	if f.requireResult(f.send(request), ""); f.Partition.State.AppliedIndex != expectedIndex {
		t.Errorf("applied index is %d, expected %d", f.Partition.State.AppliedIndex, expectedIndex)
	}
}

func TestFirstDetachedStatementSurvivesSwitchDuringItsMarker(t *testing.T) {
	f := newFixture(t)
	request := f.begin().newFirstDetachedStatement()
	f.requireWaiting(f.submit(request))
	f.switchLeader()
	f.requireResult(f.send(request), "")
}

func TestFirstStatementOfEarlierGatewayCannotSkipItsMarker(t *testing.T) {
	f := newFixture(t)
	request, expectedIndex := f.begin().newFirstDetachedStatement(), f.Partition.State.AppliedIndex+1
	request.GetStatement().Header.SkipsStatementMarker = true
	if f.requireResult(f.send(request), ""); f.Partition.State.AppliedIndex != expectedIndex {
		t.Errorf("applied index is %d, expected %d", f.Partition.State.AppliedIndex, expectedIndex)
	}
}
