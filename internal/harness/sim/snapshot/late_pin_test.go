package snapshot

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// fenceCount is the number of fenced closes that a partition remembers.
const fenceCount = 128

// cycleDetachedSnapshot uses partition 1 as a gateway does. If losesPin is set, it returns the
// first copy of the pin, which is not delivered.
func cycleDetachedSnapshot(s *sim.Script, losesPin bool) (lostPin *api.Request) {
	defer s.Network.RemoveFilter(s.Network.AddFilter(false, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		if !losesPin || lostPin != nil || request.GetPin() == nil {
			return false
		}
		lostPin = proto.CloneOf(request)
		return true
	}))
	token, _, err := s.Store.OpenDetachedSnapshot(s.NewContext(), sim.FirstKey, api.GetKeySuccessor(sim.FirstKey), time.Minute)
	s.RequireSuccess("open a snapshot", err)
	s.RequireSuccess("close the snapshot", s.Store.CloseDetachedSnapshot(s.NewContext(), token))
	return lostPin
}

// sendPinAfterLaterCloses returns the response to a pin that arrives after its snapshot, and fenceCount others, were closed.
func sendPinAfterLaterCloses(s *sim.Script, losesLaterPins bool) *api.Response {
	latePin := cycleDetachedSnapshot(s, true)
	for range fenceCount {
		cycleDetachedSnapshot(s, losesLaterPins)
	}
	s.SleepFor(time.Second)
	response, _ := s.CallNode(s.LocatePartition(1).LeaderId, latePin)
	return response
}

func TestClosesOfGatewayKeepFenceOfLatePin(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		response := sendPinAfterLaterCloses(s, false)
		s.Require(response.GetError().GetCode() == api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED, "response is {%v}, expected an expired snapshot", response)
	})
}

func TestKnownIssueLatePinOutlastsItsFence(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		response := sendPinAfterLaterCloses(s, true)
		s.ExpectKnownIssue(response != nil && response.Error == nil, response)
	})
}
