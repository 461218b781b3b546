package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/bootstrap"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// runSeedsOfScenario runs a fifth of -sim.seed-count.
func runSeedsOfScenario(t *testing.T, scenario func(c *cluster)) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/5, 1); seed++ {
		if actual := runScenario(seed, getTraceWriter(), scenario); actual.failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.failure)
		}
	}
}

func (m *machine) getStoredIdentity() string {
	return storage.LoadClusterRecord(m.image.engine).GetIdentity()
}

func (c *cluster) requireOneIdentity() {
	for _, m := range c.machines {
		actual, expected := m.getStoredIdentity(), c.machines[0].getStoredIdentity()
		c.require(actual != "" && actual == expected, "node %d has identity %q, expected that of node 1, %q", m.id, actual, expected)
	}
}

// restartAtRandomTime crashes a node within limit, and starts it again after as long.
func (c *cluster) restartAtRandomTime(limit time.Duration, whileDown func(m *machine)) {
	m := drawElement(c.scheduler, c.machines...)
	c.schedule(c.drawDuration(0, limit), func() {
		m.crashProcess(drawElement(c.scheduler, crashKill, crashPowerLoss))
		whileDown(m)
		c.schedule(c.drawDuration(0, limit), m.startProcess)
	})
}

func TestInterruptedAndConcurrentInitsFoundOneCluster(t *testing.T) {
	// An undisturbed init takes about 60 ms.
	const faultDuration = 150 * time.Millisecond
	runSeedsOfScenario(t, func(c *cluster) {
		config := newScriptConfig()
		config.nodeCount = drawElement(c.scheduler, 1, 3, 3, 7)
		c.startEmptyFounders(config)
		var inits []*future
		for range c.drawInt(1, 3) {
			h, delay := c.addHost(), c.drawDuration(0, faultDuration>>c.drawInt(0, 8))
			inits = append(inits, h.startTask(func() error {
				_ = h.Sleep(h.ctx, delay) // An interruption fails the init too.
				_, err := h.initializeCluster(true)
				return err
			}))
			// A request to a node without power is never answered, so every init must end.
			c.schedule(c.drawDuration(0, drawElement(c.scheduler, faultDuration, 3*faultDuration)), func() {
				h.cancel()
				h.wakeCancelledTasks()
			})
		}
		for range c.drawInt(0, 4) {
			c.restartAtRandomTime(faultDuration, func(*machine) {})
		}
		c.sleepFor(4 * faultDuration)
		successCount := 0
		for _, task := range inits {
			if c.waitForTask("an init", task) == nil {
				successCount++
			}
		}
		if _, err := c.control.initializeCluster(false); err == nil {
			successCount++
		} else {
			c.require(errors.Is(err, bootstrap.ErrInitialized), "the last init returned %v, expected success or %v", err, bootstrap.ErrInitialized)
		}
		c.require(successCount <= 1, "%d inits succeeded, expected at most 1", successCount)
		c.waitUntilHealthy()
		c.requireOneIdentity()
	})
}

func TestUpgradeUnderFaultsGivesAllMembersOneIdentity(t *testing.T) {
	const interval = 100 * time.Millisecond
	runSeedsOfScenario(t, func(c *cluster) {
		config := newScriptConfig()
		config.formatVersion = 1
		c.startNodes(config)
		s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
		s.putValue(firstKey, "1")
		for _, m := range c.machines {
			m.crashProcess(crashKill)
			// Each directory of the release draws its own lineage.
			record := storage.LoadClusterRecord(m.image.engine)
			record.Lineage = api.NewRandomID(c.random.Uint64)
			storage.SaveClusterRecord(m.image.engine, record)
			m.image.engine.Flush()
			m.config.MaxFormatVersion = 2
			m.startProcess()
			c.waitUntilHealthy()
		}
		c.network.addFilter(false, func(p *packet) bool {
			if request, _ := p.message.(*api.Request); request.GetAnnounce().GetFormatVersion() == 2 {
				for _, m := range c.machines[:config.nodeCount] {
					if isInitialized, _ := storage.IsInitialized(m.image.engine); isInitialized && m.getStoredIdentity() == "" {
						c.reportFailure("version 2 is announced while node %d has no identity", m.id)
					}
				}
			}
			return false
		})
		settings := placement.DefaultSettings()
		settings.Interval = interval
		s.startControllers(settings)
		c.restartAtRandomTime(3*interval, func(m *machine) { m.image = drawElement(c.scheduler, m.image, newDiskImage()) })
		c.restartAtRandomTime(3*interval, func(*machine) {})
		if c.sleepFor(c.drawDuration(0, 3*interval)); c.drawBool(0.5) {
			s.joinNode()
		}
		c.sleepFor(6 * interval)
		s.waitForFormatVersion(2)
		c.requireOneIdentity()
		s.requireValue(s.store, firstKey, "1")
	})
}

func TestNodeOfEarlierClusterChangesNothing(t *testing.T) {
	for _, earlierVersion := range []uint32{1, 2} {
		t.Run(fmt.Sprint("format version ", earlierVersion), func(t *testing.T) {
			config := newScriptConfig()
			config.formatVersion = earlierVersion
			runScript(t, config, func(s *script) {
				// The earlier cluster's log is longer, and has higher terms.
				for index := range uint64(12) {
					s.transferLeader(1, index%3+1)
					s.putValue(firstKey, "earlier")
				}
				foreign := s.getMachine(3)
				foreignImage := foreign.image.drawCrashImage(s.scheduler)
				for _, m := range s.machines {
					m.crashProcess(crashKill)
					m.image, m.config.MaxFormatVersion = newDiskImage(), 2
				}
				// The terms of the next cluster start anew.
				clear(s.leaders)
				clear(s.newestTerms)
				for _, m := range s.machines {
					m.startProcess()
				}
				// The last dials of the earlier cluster expire meanwhile.
				s.sleepFor(15 * time.Second)
				s.require(strings.Contains(foreign.waiting.GetReason(), "cluster init"), "the reason is %q, expected it to name the command", foreign.waiting.GetReason())
				_, err := s.control.initializeCluster(false)
				s.requireSuccess("initialize the cluster", err)
				s.store = s.control.connectClient(s.getClientConfig())
				s.putValue(firstKey, "later")

				foreign.crashProcess(crashKill)
				ownImage := foreign.image
				foreign.image = foreignImage
				foreign.startProcess()
				s.sleepFor(10 * time.Second)
				s.requireValue(s.store, firstKey, "later")
				s.require(s.counters["refused_peer_messages"] > 0 && foreign.process.node.GetLeaderCount() == 0, "the foreign node leads, or was never refused")
				foreign.crashProcess(crashKill)
				foreign.image = ownImage
			})
		})
	}
}

func TestDirectoryAdoptsNoUpgradeWithoutItsLineage(t *testing.T) {
	config := newScriptConfig()
	config.formatVersion = 1
	runScript(t, config, func(s *script) {
		m, fatal := s.getMachine(3), error(nil)
		m.crashProcess(crashKill)
		m.config.MaxFormatVersion, m.config.Fatal = 2, func(err error) { fatal = err }
		m.startProcess()
		s.waitUntilHealthy()
		err := s.admin.Announce(s.newContext(), m.id, &api.Announce{FormatVersion: 2})
		s.require(err != nil && strings.Contains(err.Error(), "needs the cluster identity"), "version 2 without an identity returned %v, expected a refusal", err)
		upgrade := &api.ClusterUpgrade{Identity: api.NewRandomID(s.random.Uint64), Lineages: []string{"other"}}
		err = s.admin.Announce(s.newContext(), m.id, &api.Announce{Upgrade: upgrade})
		s.sleepFor(time.Second)
		s.require(err != nil && fatal != nil && m.getStoredIdentity() == "", "the upgrade returned %v, and left the fatal error %v and identity %q, expected a refusal",
			err, fatal, m.getStoredIdentity())
		m.crashProcess(crashKill)
	})
}
