package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// ignoreUpgrades makes m treat an api.ClusterUpgrade as an unknown field, as a build of
// format version 1 does. That build acknowledges the announcement all the same.
func (s *script) ignoreUpgrades(m *machine) *filter {
	return s.network.addFilter(false, func(p *packet) bool {
		if request, _ := p.message.(*api.Request); p.to == m.id && request.GetAnnounce().GetUpgrade() != nil {
			emptied := &api.Request{Id: request.Id, Body: &api.Request_Announce{Announce: &api.Announce{}}}
			for _, sender := range slices.Backward(s.clientNetworks) {
				if sender.host.id == p.from {
					p.deliver = func() { m.receiveRequest(sender, emptied) }
					break
				}
			}
		}
		message, _ := p.message.(*peerpb.PeerMessage)
		return p.to == m.id && message.GetDirectoryUpdate().GetUpgrade() != nil
	})
}

func (s *script) restartWithMaxFormatVersion(version uint32, machines ...*machine) {
	for _, m := range machines {
		m.crashProcess(crashKill)
		m.config.MaxFormatVersion = version
		m.startProcess()
		s.waitUntilHealthy()
	}
}

// A node can be downgraded between its report and the announcement of the identity.
func TestFormatVersionWaitsForMemberThatIgnoresIdentity(t *testing.T) {
	config := newScriptConfig()
	config.formatVersion = 1
	runScript(t, config, func(s *script) {
		s.restartWithMaxFormatVersion(2, s.machines...)
		downgrade := s.ignoreUpgrades(s.getMachine(3))
		s.startControllers(placement.DefaultSettings())
		s.sleepFor(20 * time.Second)
		status, err := s.admin.GetNodeStatus(s.newContext(), 1)
		s.require(status.GetClusterIdentity() != "" && status.GetFormatVersion() == 1, "node 1 has identity %q, version %d and error %v, expected an identity at version 1",
			status.GetClusterIdentity(), status.GetFormatVersion(), err)
		s.network.removeFilter(downgrade)
		s.waitForFormatVersion(2)
		s.requireOneIdentity()
	})
}

// The node has data and starts, so it can learn of the upgrade only from its peers.
func TestRunningNodeThatLacksCommittedFormatVersionStops(t *testing.T) {
	config := newScriptConfig()
	config.formatVersion = 1
	runScript(t, config, func(s *script) {
		s.restartWithMaxFormatVersion(2, s.machines...)
		limited, fatal := s.getMachine(3), error(nil)
		delay := s.ignoreUpgrades(limited)
		s.startControllers(placement.DefaultSettings())
		s.sleepFor(20 * time.Second)
		limited.crashProcess(crashKill)
		s.network.removeFilter(delay)
		limited.config.MaxFormatVersion, limited.config.Fatal = 1, func(err error) { fatal = err }
		limited.startProcess()
		s.sleepFor(time.Second)
		s.require(fatal != nil && strings.Contains(fatal.Error(), "active format version is 2"), "the node has error %v, expected a refusal", fatal)
		s.restartWithMaxFormatVersion(2, limited)
		s.waitForFormatVersion(2)
	})
}

func (s *script) waitForFormatVersion(expected uint32) {
	s.waitUntil(fmt.Sprint("all nodes have format version ", expected), func() error {
		for _, m := range s.machines {
			if status, err := s.admin.GetNodeStatus(s.newContext(), m.id); status.GetFormatVersion() != expected {
				return errors.Join(fmt.Errorf("node %d has version %d", m.id, status.GetFormatVersion()), err)
			}
		}
		return nil
	})
}
