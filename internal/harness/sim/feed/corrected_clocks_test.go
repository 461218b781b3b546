package feed

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func newClampedConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.ClampsClocks = true
	return config
}

func setClockOffsets(s *sim.Script, offset time.Duration) {
	for _, machine := range s.Machines {
		machine.ClockOffset = offset
	}
}

func commitPut(s *sim.Script, store *client.Client, key []byte) (timestamp int64) {
	txn := store.Begin()
	s.RequireSuccess("commit", txn.Commit(s.NewContext(), client.Put(key, nil)))
	return txn.GetCommitTimestamp()
}

func TestClientKeepsItsOrderAfterAllClocksStepBack(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		sim.RunScriptSeeds(t, newClampedConfig(), 2, func(s *sim.Script) {
			setClockOffsets(s, time.Hour)
			s.SleepFor(2 * time.Second)
			commitPut(s, s.Store, sim.FirstKey)
			setClockOffsets(s, 0)
			for _, machine := range s.Machines {
				if restarts {
					machine.CrashProcess(sim.CrashKill)
					machine.StartProcess()
				}
			}
			s.SleepFor(5 * time.Second)
			debit, credit := commitPut(s, s.Store, sim.FirstKey), commitPut(s, s.Store, sim.SecondKey)
			s.Require(debit < credit, "the credit precedes its client's debit by %v", time.Duration(debit-credit))
		})
	}
}

func TestRetentionDoesNotSpreadOneFastClock(t *testing.T) {
	t.Parallel()
	config := newClampedConfig()
	config.Settings.Retention = 20 * time.Second
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		setClockOffsets(s, 0)
		s.SleepFor(2 * time.Second)
		host := s.AddHost()
		s.GetMachine(1).ClockOffset, host.ClockOffset = time.Hour, time.Hour
		s.RequireSuccess("commit with a fast clock", s.WaitForTask("the commit", host.StartTask(func() error {
			return host.ConnectClient(s.GetClientConfig()).Apply(host.Ctx, client.Put(sim.FirstKey, nil))
		})))
		s.SleepFor(3 * config.Settings.Retention)
		lead := time.Duration(commitPut(s, s.Store, sim.SecondKey) - s.GetWallTimeAt(0))
		s.Require(lead < time.Second, "the commit's timestamp is %v ahead", lead)
	})
}

func TestSmallClusterKeepsOrderAfterClocksStepBack(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2} {
		config := newClampedConfig()
		config.NodeCount = nodeCount
		sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
			setClockOffsets(s, time.Hour)
			s.SleepFor(2 * time.Second)
			commitPut(s, s.Store, sim.FirstKey)
			setClockOffsets(s, 0)
			s.SleepFor(5 * time.Second)
			debit, credit := commitPut(s, s.Store, sim.FirstKey), commitPut(s, s.Store, sim.SecondKey)
			s.Require(debit < credit, "with %d nodes, the credit precedes its client's debit by %v", nodeCount, time.Duration(debit-credit))
		})
	}
}
