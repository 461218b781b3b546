package commit

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLateDrainRequestHasNoEffect(t *testing.T) {
	t.Parallel()
	drain := func(s *sim.Script) { s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 3)) }
	undrain := func(s *sim.Script) { s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 3)) }
	refuseDrain := func(s *sim.Script) {
		s.RequireSuccess("drain another node", s.Admin.Drain(s.NewContext(), 2))
		s.Require(s.Admin.Drain(s.NewContext(), 3) != nil, "the second drain succeeded, expected a refusal")
		s.RequireSuccess("undrain another node", s.Admin.Undrain(s.NewContext(), 2))
	}
	for name, testCase := range map[string]struct {
		commands   []func(*sim.Script)
		isDraining bool
	}{
		"after an undrain": {[]func(*sim.Script){drain, undrain}, false},
		"after a drain":    {[]func(*sim.Script){drain, undrain, drain}, true},
		"after a refusal":  {[]func(*sim.Script){refuseDrain}, false},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				var copies []*api.Request
				recorder := s.Network.AddFilter(false, func(p *sim.Packet) bool {
					if request, _ := p.Message.(*api.Request); request.GetDrain() != nil && p.To == 3 {
						copies = append(copies, proto.CloneOf(request))
					}
					return false
				})
				for _, command := range testCase.commands {
					command(s)
				}
				s.Network.RemoveFilter(recorder)
				s.Require(len(copies) > 0, "no request was recorded")
				for _, request := range copies {
					_, err := s.CallNode(3, request)
					s.RequireSuccess("send a late copy", err)
					status, err := s.Admin.QueryNodeStatus(s.NewContext(), 3, &api.GetNodeStatus{})
					s.Require(err == nil && status.Draining == testCase.isDraining, "draining is %t after a copy of {%v}, with error %v", status.GetDraining(), request, err)
				}
				undrain(s)
			})
		})
	}
}
