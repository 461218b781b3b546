package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// After each of these faults all nodes answer and keep their votes, but the stop of node 2 would stop the writes.
func TestClusterHasNotCaughtUpBesideFaultOfRunningNode(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name, expectedReason string
		duration             time.Duration
		inject               func(s *sim.Script) (repair func())
	}{
		{"cut link", "cannot reach nodes [3]", 2 * sim.SettleDuration, func(s *sim.Script) func() {
			cut := s.CutLink(1, 3)
			return func() { s.Network.RemoveFilter(cut) }
		}},
		{"isolated node before its demotion", "cannot reach nodes [3]", time.Second, func(s *sim.Script) func() {
			first, second := s.CutLink(1, 3), s.CutLink(2, 3)
			return func() { s.Network.RemoveFilter(first); s.Network.RemoveFilter(second) }
		}},
		{"full disk", "disk is full", sim.SettleDuration, func(s *sim.Script) func() {
			s.SetDisksFull(true, true, 3)
			return func() { s.SetDisksFull(false, false, 3) }
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				s.TransferLeader(api.MetadataPartitionID, 2)
				repair := testCase.inject(s)
				s.SleepFor(testCase.duration)
				overview, err := s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
				s.RequireSuccess("get the overview", err)
				err = overview.CheckCaughtUp()
				s.Require(err != nil && strings.Contains(err.Error(), testCase.expectedReason), "CheckCaughtUp returned %v, expected %q", err, testCase.expectedReason)
				details := overview.Nodes[0].Detail + overview.Nodes[2].Detail
				s.Require(strings.Contains(details, testCase.expectedReason), "nodes 1 and 3 have the details %q, expected %q", details, testCase.expectedReason)
				repair()
				s.RequireSuccess("wait", s.Admin.WaitUntilCaughtUp(s.NewContext(), func(error) {}))
			})
		})
	}
}
