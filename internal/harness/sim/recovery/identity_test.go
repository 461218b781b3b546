package recovery

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/bootstrap"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// runSeedsOfScenario runs a fifth of -sim.seed-count.
func runSeedsOfScenario(t *testing.T, scenario func(c *sim.Cluster)) {
	t.Helper()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+max(*sim.SeedCount/5, 1); seed++ {
		if actual := sim.RunScenario(seed, sim.GetTraceWriter(), scenario); actual.Failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.Failure)
		}
	}
}

func getStoredIdentity(m *sim.Machine) string {
	return storage.LoadClusterRecord(m.Image.Engine).GetIdentity()
}

func requireOneIdentity(c *sim.Cluster) {
	for _, m := range c.Machines {
		actual, expected := getStoredIdentity(m), getStoredIdentity(c.Machines[0])
		c.Require(actual != "" && actual == expected, "node %d has identity %q, expected that of node 1, %q", m.ID, actual, expected)
	}
}

// restartAtRandomTime crashes a node within limit, and starts it again after as long.
func restartAtRandomTime(c *sim.Cluster, limit time.Duration, whileDown func(m *sim.Machine)) {
	m := sim.DrawElement(c.Scheduler, c.Machines...)
	c.Schedule(c.DrawDuration(0, limit), func() {
		m.CrashProcess(sim.DrawElement(c.Scheduler, sim.CrashKill, sim.CrashPowerLoss))
		whileDown(m)
		c.Schedule(c.DrawDuration(0, limit), m.StartProcess)
	})
}

func TestInterruptedAndConcurrentInitsFoundOneCluster(t *testing.T) {
	t.Parallel()
	// An undisturbed init takes about 60 ms.
	const faultDuration = 150 * time.Millisecond
	runSeedsOfScenario(t, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.NodeCount = sim.DrawElement(c.Scheduler, 1, 3, 3, 7)
		c.StartEmptyFounders(config)
		var inits []*sim.Future
		for range c.DrawInt(1, 3) {
			h, delay := c.AddHost(), c.DrawDuration(0, faultDuration>>c.DrawInt(0, 8))
			inits = append(inits, h.StartTask(func() error {
				_ = h.Sleep(h.Ctx, delay) // An interruption fails the init too.
				_, err := h.InitializeCluster(true)
				return err
			}))
			// A request to a node without power is never answered, so every init must end.
			c.Schedule(c.DrawDuration(0, sim.DrawElement(c.Scheduler, faultDuration, 3*faultDuration)), func() {
				h.Cancel()
				h.WakeCancelledTasks()
			})
		}
		for range c.DrawInt(0, 4) {
			restartAtRandomTime(c, faultDuration, func(*sim.Machine) {})
		}
		c.SleepFor(4 * faultDuration)
		successCount := 0
		for _, task := range inits {
			if c.WaitForTask("an init", task) == nil {
				successCount++
			}
		}
		if _, err := c.Control.InitializeCluster(false); err == nil {
			successCount++
		} else {
			c.Require(errors.Is(err, bootstrap.ErrInitialized), "the last init returned %v, expected success or %v", err, bootstrap.ErrInitialized)
		}
		c.Require(successCount <= 1, "%d inits succeeded, expected at most 1", successCount)
		c.WaitUntilHealthy()
		requireOneIdentity(c)
	})
}

func TestUpgradeUnderFaultsGivesAllMembersOneIdentity(t *testing.T) {
	t.Parallel()
	const interval = 100 * time.Millisecond
	runSeedsOfScenario(t, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.FormatVersion = 1
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		s.PutValue(sim.FirstKey, "1")
		for _, m := range c.Machines {
			m.CrashProcess(sim.CrashKill)
			// Each directory of the release draws its own lineage.
			record := storage.LoadClusterRecord(m.Image.Engine)
			record.Lineage = api.NewRandomID(c.Random.Uint64)
			storage.SaveClusterRecord(m.Image.Engine, record)
			m.Image.Engine.Flush()
			m.Config.MaxFormatVersion = 2
			m.StartProcess()
			c.WaitUntilHealthy()
		}
		c.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetAnnounce().GetFormatVersion() == 2 {
				for _, m := range c.Machines[:config.NodeCount] {
					if isInitialized, _ := storage.IsInitialized(m.Image.Engine); isInitialized && getStoredIdentity(m) == "" {
						c.ReportFailure("version 2 is announced while node %d has no identity", m.ID)
					}
				}
			}
			return false
		})
		settings := placement.DefaultSettings()
		settings.Interval = interval
		s.StartControllers(settings)
		restartAtRandomTime(c, 3*interval, func(m *sim.Machine) { m.Image = sim.DrawElement(c.Scheduler, m.Image, sim.NewDiskImage()) })
		restartAtRandomTime(c, 3*interval, func(*sim.Machine) {})
		if c.SleepFor(c.DrawDuration(0, 3*interval)); c.DrawBool(0.5) {
			s.JoinNode()
		}
		c.SleepFor(6 * interval)
		s.WaitForFormatVersion(2)
		requireOneIdentity(c)
		s.RequireValue(s.Store, sim.FirstKey, "1")
	})
}

func TestNodeOfEarlierClusterChangesNothing(t *testing.T) {
	t.Parallel()
	for _, earlierVersion := range []uint32{1, 2} {
		t.Run(fmt.Sprint("format version ", earlierVersion), func(t *testing.T) {
			config := sim.NewScriptConfig()
			config.FormatVersion = earlierVersion
			sim.RunScript(t, config, func(s *sim.Script) {
				// The earlier cluster's log is longer, and has higher terms.
				for index := range uint64(12) {
					s.TransferLeader(1, index%3+1)
					s.PutValue(sim.FirstKey, "earlier")
				}
				foreign := s.GetMachine(3)
				foreignImage := foreign.Image.DrawCrashImage(s.Scheduler)
				for _, m := range s.Machines {
					m.CrashProcess(sim.CrashKill)
					m.Image, m.Config.MaxFormatVersion = sim.NewDiskImage(), 2
				}
				// The terms of the next cluster start anew.
				clear(s.Leaders)
				clear(s.NewestTerms)
				for _, m := range s.Machines {
					m.StartProcess()
				}
				// The last dials of the earlier cluster expire meanwhile.
				s.SleepFor(15 * time.Second)
				s.Require(strings.Contains(foreign.Waiting.GetReason(), "cluster init"), "the reason is %q, expected it to name the command", foreign.Waiting.GetReason())
				_, err := s.Control.InitializeCluster(false)
				s.RequireSuccess("initialize the cluster", err)
				s.Store = s.Control.ConnectClient(s.GetClientConfig())
				s.PutValue(sim.FirstKey, "later")

				foreign.CrashProcess(sim.CrashKill)
				ownImage := foreign.Image
				foreign.Image = foreignImage
				foreign.StartProcess()
				s.SleepFor(10 * time.Second)
				s.RequireValue(s.Store, sim.FirstKey, "later")
				s.Require(s.Counters["refused_peer_messages"] > 0 && foreign.Process.Node.GetLeaderCount() == 0, "the foreign node leads, or was never refused")
				foreign.CrashProcess(sim.CrashKill)
				foreign.Image = ownImage
			})
		})
	}
}

func TestDirectoryAdoptsNoUpgradeWithoutItsLineage(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.FormatVersion = 1
	sim.RunScript(t, config, func(s *sim.Script) {
		m, fatal := s.GetMachine(3), error(nil)
		m.CrashProcess(sim.CrashKill)
		m.Config.MaxFormatVersion, m.Config.Fatal = 2, func(err error) { fatal = err }
		m.StartProcess()
		s.WaitUntilHealthy()
		err := s.Admin.Announce(s.NewContext(), m.ID, &api.Announce{FormatVersion: 2})
		s.Require(err != nil && strings.Contains(err.Error(), "needs the cluster identity"), "version 2 without an identity returned %v, expected a refusal", err)
		upgrade := &api.ClusterUpgrade{Identity: api.NewRandomID(s.Random.Uint64), Lineages: []string{"other"}}
		err = s.Admin.Announce(s.NewContext(), m.ID, &api.Announce{Upgrade: upgrade})
		s.SleepFor(time.Second)
		s.Require(err != nil && fatal != nil && getStoredIdentity(m) == "", "the upgrade returned %v, and left the fatal error %v and identity %q, expected a refusal",
			err, fatal, getStoredIdentity(m))
		m.CrashProcess(sim.CrashKill)
	})
}
