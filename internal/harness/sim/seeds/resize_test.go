package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runJointResizeSeed cuts nodes 2 and 3 off as soon as node 1 has applied the joint quorum. They are
// a majority of the three voters that they still count, and the other nodes are one of the five.
func runJointResizeSeed(seed uint64, trace io.Writer) sim.Result {
	config := sim.NewFiveVoterConfig()
	config.Policy = nil
	return sim.RunScriptSeed(seed, trace, config, func(s *sim.Script) {
		isJoint, isOldSide := false, func(id uint64) bool { return id == 2 || id == 3 }
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			isJoint = isJoint || s.GetMachine(1).Process.Node.GetRoute(1).Partition.HasJointResize()
			return isJoint && max(p.From, p.To) < sim.FirstHostID && isOldSide(p.From) != isOldSide(p.To)
		})
		_, err := s.Admin.RequestReplicaChange(s.NewContext(), 1, &api.MoveReplica{ToNodeId: 4, PartnerNodeId: 5})
		s.RequireSuccess("add two replicas", err)
		s.SleepFor(s.DrawDuration(500*time.Millisecond, time.Second))
		err = s.Store.Put(s.Control.NewTimeoutContext(sim.FailoverTimeout), sim.FirstKey, []byte("paid"))
		s.Require(isJoint && err != nil, "the put has returned %v, expected no commit without a majority of the three voters", err)
		s.Network.RemoveFilter(cut)
		s.WaitUntil("the leader accepts the removal of both", func() error {
			_, err := s.Admin.RequestReplicaChange(s.NewContext(), 1, &api.MoveReplica{FromNodeId: 4, PartnerNodeId: 5})
			return err
		})
	})
}

func TestJointResizeSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runJointResizeSeed, max(*sim.SeedCount/30, 1), nil)
}

var plantedResizeBugs = []plantedBug{
	{"a joint resize that commits without its three voters", "../api/descriptor.go", []replacement{{"if d.HasJointResize() && ", "if false && "}}},
}
