package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// routedFixture knows partitions 1 and 2.
type routedFixture struct{ *fixture }

func (routedFixture) ListRoutes(_, _ []byte) []*api.Route {
	return []*api.Route{{Partition: &api.Descriptor{Id: 1}}, {Partition: &api.Descriptor{Id: 2}}}
}

func TestReadAdvancesClockOnlyToThatOfAnotherPartition(t *testing.T) {
	f := newFixture(t)
	f.replica.Replica = routedFixture{f}
	skewedClock := f.GetWallTime() + int64(service.MaxClockLead/2)
	f.send(newPin(1))
	f.requireError(f.send(newRead("a", 1, skewedClock)), api.ErrorCode_ERROR_CODE_OVERLOADED)
	f.answerPeerCalls(&api.Response{CutReply: &api.CutReply{Accepted: true, Clock: skewedClock}})
	f.requireError(f.send(newRead("a", 1, skewedClock+1)), api.ErrorCode_ERROR_CODE_OVERLOADED)
	if f.requireResult(f.send(newRead("a", 1, skewedClock)), ""); f.partition.State.Clock != skewedClock {
		t.Errorf("the clock is %d, expected %d", f.partition.State.Clock, skewedClock)
	}
}
