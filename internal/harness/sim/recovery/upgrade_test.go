package recovery

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// ignoreUpgrades makes m treat an api.ClusterUpgrade as an unknown field, as a build of
// format version 1 does. That build acknowledges the announcement all the same.
func ignoreUpgrades(s *sim.Script, m *sim.Machine) *sim.Filter {
	return s.Network.AddFilter(false, func(p *sim.Packet) bool {
		if request, _ := p.Message.(*api.Request); p.To == m.ID && request.GetAnnounce().GetUpgrade() != nil {
			emptied := &api.Request{Id: request.Id, Body: &api.Request_Announce{Announce: &api.Announce{}}}
			for _, sender := range slices.Backward(s.ClientNetworks) {
				if sender.Host.ID == p.From {
					p.Deliver = func() { m.ReceiveRequest(sender, emptied) }
					break
				}
			}
		}
		message, _ := p.Message.(*peerpb.PeerMessage)
		return p.To == m.ID && message.GetDirectoryUpdate().GetUpgrade() != nil
	})
}

func restartWithMaxFormatVersion(s *sim.Script, version uint32, machines ...*sim.Machine) {
	for _, m := range machines {
		m.CrashProcess(sim.CrashKill)
		m.Config.MaxFormatVersion = version
		m.StartProcess()
		s.WaitUntilHealthy()
	}
}

// A node can be downgraded between its report and the announcement of the identity.
func TestFormatVersionWaitsForMemberThatIgnoresIdentity(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.FormatVersion = 1
	sim.RunScript(t, config, func(s *sim.Script) {
		restartWithMaxFormatVersion(s, 2, s.Machines...)
		downgrade := ignoreUpgrades(s, s.GetMachine(3))
		s.StartControllers(placement.DefaultSettings())
		s.SleepFor(20 * time.Second)
		status, err := s.Admin.GetNodeStatus(s.NewContext(), 1)
		s.Require(status.GetClusterIdentity() != "" && status.GetFormatVersion() == 1, "node 1 has identity %q, version %d and error %v, expected an identity at version 1",
			status.GetClusterIdentity(), status.GetFormatVersion(), err)
		s.Network.RemoveFilter(downgrade)
		s.WaitForFormatVersion(2)
		requireOneIdentity(s.Cluster)
	})
}

// The node has data and starts, so it can learn of the upgrade only from its peers.
func TestRunningNodeThatLacksCommittedFormatVersionStops(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.FormatVersion = 1
	sim.RunScript(t, config, func(s *sim.Script) {
		restartWithMaxFormatVersion(s, 2, s.Machines...)
		limited, fatal := s.GetMachine(3), error(nil)
		delay := ignoreUpgrades(s, limited)
		s.StartControllers(placement.DefaultSettings())
		s.SleepFor(20 * time.Second)
		limited.CrashProcess(sim.CrashKill)
		s.Network.RemoveFilter(delay)
		limited.Config.MaxFormatVersion, limited.Config.Fatal = 1, func(err error) { fatal = err }
		limited.StartProcess()
		s.SleepFor(time.Second)
		s.Require(fatal != nil && strings.Contains(fatal.Error(), "active format version is 2"), "the node has error %v, expected a refusal", fatal)
		restartWithMaxFormatVersion(s, 2, limited)
		s.WaitForFormatVersion(2)
	})
}
