package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A zone with two metadata voters is drained and stopped. A third voter crashes before, during or after the stop.
func TestPartitionsServeAfterZoneUpgradeWithCrash(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []uint32{api.ReplicaCount, api.MaxVoterCount} {
		for _, crashTime := range []time.Duration{-2 * time.Second, -100 * time.Millisecond, 0, 100 * time.Millisecond, time.Second, 5 * time.Second, 10 * time.Second} {
			config := sim.NewScriptConfig()
			config.NodeCount, config.KeepsReceipts, config.ClampsClocks, config.Policy = 5, true, true, &api.ClusterPolicy{ReplicaCount: replicaCount}
			config.Zones = map[uint64]string{1: "east", 2: "north", 3: "west", 4: "east", 5: "west"}
			t.Run(fmt.Sprintf("%d replicas, crash at %v", replicaCount, crashTime), func(t *testing.T) {
				sim.RunScript(t, config, func(s *sim.Script) {
					const stopTime, absence = 3 * time.Second, 12 * time.Second
					zoneIDs, crashed := []uint64{1, 4}, s.GetMachine(sim.DrawElement[uint64](s.Scheduler, 2, 3, 5))
					s.PutValue(sim.FirstKey, "paid")
					s.SleepFor(time.Second)
					s.RequireSuccess("drain", s.Admin.DrainNodes(s.NewContext(), zoneIDs))
					s.Schedule(stopTime+crashTime, func() { crashed.CrashProcess(sim.CrashPowerLoss) })
					s.SleepFor(stopTime)
					for _, id := range zoneIDs {
						s.GetMachine(id).TerminateProcess(func() {})
					}
					s.SleepFor(absence)
					for _, id := range zoneIDs {
						s.GetMachine(id).StartProcess()
					}
					_, err := s.Admin.AllocatePartitionID(s.NewContext())
					s.RequireSuccess("write to the metadata partition", err)
					s.RequireValue(s.Store, sim.FirstKey, "paid")
					s.PutValue(sim.SecondKey, "paid")
				})
			})
		}
	}
}

// Only two of the five metadata replicas remain, so a receipt needs the copy on a stopping node.
func TestPartitionServesAfterCrashJustBeforeZoneStop(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	sim.RunScript(t, config, func(s *sim.Script) {
		voterIDs := s.LocatePartition(1).Partition.Voters
		otherIndex := slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return !slices.Contains(voterIDs, m.ID) })
		zone := []*sim.Machine{s.GetMachine(voterIDs[1]), s.Machines[otherIndex]}
		s.SleepFor(time.Second)
		s.GetMachine(voterIDs[2]).CrashProcess(sim.CrashPowerLoss)
		s.SleepFor(time.Second)
		for _, m := range zone {
			m.TerminateProcess(func() {})
		}
		s.SleepFor(sim.SettleDuration)
		for _, m := range zone {
			m.StartProcess()
		}
		s.PutValue(sim.FirstKey, "paid")
	})
}

// restartAfterCrash stops a voter of partition 1 stopDelay after the crash of another, and returns it after its restart.
func restartAfterCrash(s *sim.Script, stopDelay, appendDelay time.Duration) *sim.Machine {
	voterIDs := s.LocatePartition(1).Partition.Voters
	stopped := s.GetMachine(voterIDs[1])
	s.SleepFor(time.Second)
	s.GetMachine(voterIDs[2]).CrashProcess(sim.CrashKill)
	s.Network.GetDelay = func(route sim.Link) time.Duration {
		if route.From == voterIDs[0] && route.To == stopped.ID {
			return appendDelay
		}
		return 0
	}
	s.SleepFor(stopDelay)
	stopped.TerminateProcess(func() {})
	s.SleepFor(sim.SettleDuration)
	s.Network.GetDelay = nil
	stopped.StartProcess()
	return stopped
}

// The crashed voter reaches the dead timeout while another one stops, and entries take 100 ms to reach that one.
// An uncommitted demotion would void its receipt.
func TestPartitionServesAfterStopAtTimeOfDemotion(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	for stopDelay := 4500 * time.Millisecond; stopDelay <= 5100*time.Millisecond; stopDelay += 50 * time.Millisecond {
		t.Run(fmt.Sprint(stopDelay), func(t *testing.T) {
			sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
				restartAfterCrash(s, stopDelay, 100*time.Millisecond)
				s.PutValue(sim.FirstKey, "paid")
			})
		})
	}
}

// All round trips are 180 ms, and the metadata leader loses power while a node stores its receipt.
func TestReceiptIsStoredAcrossFailoverOfDistantMetadataLeader(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	for crashDelay := 600 * time.Millisecond; crashDelay <= 1800*time.Millisecond; crashDelay += 300 * time.Millisecond {
		t.Run(fmt.Sprint(crashDelay), func(t *testing.T) {
			sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
				voterIDs := s.LocatePartition(1).Partition.Voters
				stopped, crashed := s.GetMachine(voterIDs[2]), s.GetMachine(voterIDs[1])
				s.TransferLeader(api.MetadataPartitionID, crashed.ID)
				s.RequireSuccess("drain", s.Admin.DrainNodes(s.NewContext(), []uint64{stopped.ID}))
				s.Network.GetDelay = func(sim.Link) time.Duration { return 90 * time.Millisecond }
				s.SleepFor(2 * time.Second)
				stopped.TerminateProcess(func() {})
				s.SleepFor(crashDelay)
				crashed.CrashProcess(sim.CrashPowerLoss)
				s.SleepFor(2 * sim.SettleDuration)
				s.Network.GetDelay = nil
				stopped.StartProcess()
				s.PutValue(sim.FirstKey, "paid")
			})
		})
	}
}
