package seeds

import (
	"io"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestFencedCopySeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runFencedCopySeed, *sim.SeedCount/4, []string{"fenced_go_pins", "fenced_detached_pins"})
}

var plantedFencedCopyBugs = []plantedBug{
	{"an unfenced switch", "admin/admin.go", []replacement{{"max(route.GetTerm(), 1)", "0"}}},
	{"an unfenced move", "admin/admin.go", []replacement{{"max(route.GetPartition().GetGeneration(), 1)", "0"}}},
	{"a forgotten closed snapshot", "storage/apply.go", []replacement{{"applyFencedUnpin", "applyUnpin"}}},
	{"a resent pin that counts as answered", "txnclient/pins.go", []replacement{{" && !call.MayHaveExecutedOtherCopy()", ""}}},
}

func runFencedCopySeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		requireFencedSwitchAndMove(s)
		requireFencedPin(s)
	})
}

// recordRequests collects the selected requests for partition 1, and loses the first droppedCount.
func recordRequests(s *sim.Script, droppedCount int, isSelected func(*api.Request) bool) *[]*api.Request {
	var requests []*api.Request
	s.Network.AddFilter(false, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		if request.GetPartitionId() != 1 || !isSelected(request) {
			return false
		}
		requests = append(requests, proto.CloneOf(request))
		return len(requests) <= droppedCount
	})
	return &requests
}

func callLeaderOfFirstPartition(s *sim.Script, request *api.Request) *api.Response {
	response, _ := s.CallNode(s.LocatePartition(1).LeaderId, request)
	s.SleepFor(time.Second)
	return response
}

// requireFencedPin delivers the first copy of a pin after its snapshot is closed, and after a switch.
func requireFencedPin(s *sim.Script) {
	pins := recordRequests(s, 1, func(request *api.Request) bool { return request.GetPin() != nil })
	if s.DrawBool(0.5) {
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
		s.RequireSuccess("open a snapshot", err)
		snapshot.Close()
		s.Counters["fenced_go_pins"]++
	} else {
		token, _, err := s.Store.OpenDetachedSnapshot(s.NewContext(), nil, nil, 10*time.Second)
		s.RequireSuccess("open a snapshot", err)
		s.RequireSuccess("close the snapshot", s.Store.CloseDetachedSnapshot(s.NewContext(), token))
		s.Counters["fenced_detached_pins"]++
	}
	s.SleepFor(time.Second)
	s.TransferLeader(1, uint64(s.DrawInt(1, 3)))
	response := callLeaderOfFirstPartition(s, (*pins)[0])
	s.Require(response.GetError().GetCode() == api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED, "response is {%v}, expected an expired snapshot", response)
}

func requireFencedSwitchAndMove(s *sim.Script) {
	switches := recordRequests(s, 0, func(request *api.Request) bool { return request.GetTransferLeader().GetNodeId() == 2 })
	s.TransferLeader(1, 2)
	s.TransferLeader(1, 1)
	for _, request := range *switches {
		callLeaderOfFirstPartition(s, request)
	}
	s.Require(len(*switches) > 0 && s.LocatePartition(1).LeaderId == 1, "route is {%v}, expected leader 1", s.LocatePartition(1))

	joinedID := s.JoinNode().ID
	moves := recordRequests(s, 0, func(request *api.Request) bool { return request.GetMoveReplica().GetFromNodeId() == 3 })
	s.CompleteMove(1, 3, joinedID)
	s.CompleteMove(1, joinedID, 3)
	for _, request := range *moves {
		callLeaderOfFirstPartition(s, request)
	}
	s.Require(len(*moves) > 0 && !s.LocatePartition(1).Partition.HasReplica(joinedID), "route is {%v}, expected no replica on node %d", s.LocatePartition(1), joinedID)
}
