package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestDrainCountsReplicasAfterGrowth(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.SplitKeys = 8, nil
	actual := sim.RunScenario(1, sim.GetTraceWriter(), func(c *sim.Cluster) {
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		s.WaitUntilHealthy()
		s.RequireSuccess("drain a voter", s.Admin.Drain(s.NewContext(), 1))
		s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.GetSnapshotOffer() != nil })
		_, err := s.Admin.RequestReplicaChange(s.NewContext(), 1, &api.MoveReplica{ToNodeId: 7, PartnerNodeId: 8})
		s.RequireSuccess("add two replicas", err)
		s.SleepFor(time.Second)
		s.RequireSuccess("drain a learner", s.Admin.Drain(s.NewContext(), 7))
		requireDrainRefusal(s, 8)
	})
	require.Nil(t, actual.Failure)
}
