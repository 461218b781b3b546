package feed

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/txn/service"

	"google.golang.org/protobuf/proto"
)

// floodConnection counts the responses to the requests that a test passes to a node.
type floodConnection struct{ resultCount, shedCount int }

func (c *floodConnection) Send(message proto.Message) {
	if code := message.(*api.Response).GetError().GetCode(); code == api.ErrorCode_ERROR_CODE_OVERLOADED {
		c.shedCount++
	} else if message.(*api.Response).Error == nil {
		c.resultCount++
	}
}

func (c *floodConnection) Flush() {}

// captureRequest returns the first request that run sends and isSelected accepts, with its node.
func captureRequest(s *sim.Script, isSelected func(*api.Request) bool, run func()) (nodeID uint64, captured *api.Request) {
	defer s.Network.RemoveFilter(s.Network.AddFilter(false, func(p *sim.Packet) bool {
		if request, _ := p.Message.(*api.Request); captured == nil && request != nil && isSelected(request) {
			nodeID, captured = p.To, proto.CloneOf(request)
		}
		return false
	}))
	run()
	s.Require(captured != nil, "the client has sent no such request")
	return nodeID, captured
}

func TestFloodOfBackgroundReadsIsBounded(t *testing.T) {
	t.Parallel()
	for name, capture := range map[string]func(s *sim.Script) (uint64, *api.Request){
		"feed": func(s *sim.Script) (uint64, *api.Request) {
			createFeed(s, client.FeedConfig{})
			return captureRequest(s, func(request *api.Request) bool { return request.GetReadChanges() != nil }, func() {
				requireFeedError(s, &feedcheck.Mirror{}, nil)
			})
		},
		"follower": func(s *sim.Script) (uint64, *api.Request) {
			_, err := s.Store.CreateNamedSnapshot(s.NewContext(), client.NamedSnapshotConfig{Name: "day"})
			s.RequireSuccess("create a snapshot", err)
			snapshot, err := s.Store.OpenNamedSnapshot(s.NewContext(), "day", nil, nil, client.WithFollowerReads())
			s.RequireSuccess("open the snapshot", err)
			return captureRequest(s, func(request *api.Request) bool { return request.GetRead().GetAllowsFollower() }, func() {
				for range 10 {
					s.RequireValue(snapshot, sim.FirstKey, "")
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				const requestCount = 3 * service.MaxWaitingReadCount
				nodeID, request := capture(s)
				s.SleepFor(time.Second)
				flood := &floodConnection{}
				for index := range uint64(requestCount) {
					copied := proto.CloneOf(request)
					copied.Id, copied.TimeoutMs = index+1, 0
					s.GetMachine(nodeID).Process.Node.HandleRequest(copied, flood)
				}
				s.SleepFor(time.Minute)
				s.Require(flood.resultCount+flood.shedCount == requestCount && flood.resultCount >= service.MaxWaitingReadCount && flood.shedCount > 0,
					"of %d requests, %d were executed and %d shed, expected both", requestCount, flood.resultCount, flood.shedCount)
			})
		})
	}
}
