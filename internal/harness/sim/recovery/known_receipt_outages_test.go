package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// isWaitingForVoter reports whether a write to key fails while its replica on returnedID waits for crashedID.
func isWaitingForVoter(s *sim.Script, partitionID uint64, key []byte, returnedID, crashedID uint64) (isWaiting bool, detail string) {
	err := s.Store.Put(s.Control.NewTimeoutContext(2*sim.SettleDuration), key, []byte("paid"))
	detail = s.GetReplicaStatus(partitionID, returnedID).GetDetail()
	return err != nil && strings.Contains(detail, fmt.Sprintf("waiting for nodes [%d]", crashedID)), detail
}

// Expected to fail: the partition must serve, as it does with the faster appends of TestPartitionServesAfterStopAtTimeOfDemotion.
func TestKnownIssueStopDuringSlowDemotionVoidsReceipt(t *testing.T) {
	t.Parallel()
	config, stopDelay := newDefaultFiveNodeConfig(), 4500*time.Millisecond
	config.KeepsReceipts = true
	sim.SearchKnownIssue(t, 50, config, func(s *sim.Script) (isShown bool, actual any) {
		crashedID := s.LocatePartition(1).Partition.Voters[2]
		stopDelay += 20 * time.Millisecond
		stopped := restartAfterCrash(s, stopDelay, 400*time.Millisecond)
		isWaiting, detail := isWaitingForVoter(s, 1, sim.FirstKey, stopped.ID, crashedID)
		return isWaiting && s.Counters["stop_receipts"] == 1, detail
	})
}

// Expected to fail: the partition must serve at the zone's return, whatever the order in which its nodes have stopped.
func TestKnownIssueLastNodeOfZoneStoresNoReceipt(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	for _, isLast := range []bool{false, true} {
		sim.RunConfiguredDisjointScript(t, config, func(s *sim.Script) {
			// The zone has the only node without a metadata replica, and two nodes of the other partition.
			metadata := s.LocatePartition(api.MetadataPartitionID).Partition
			index := slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return !metadata.HasReplica(m.ID) })
			stoppedID, partitionID, key := s.Machines[index].ID, uint64(1+index/3), [][]byte{sim.FirstKey, sim.SecondKey}[index/3]
			crashed := s.Machines[index/3*3+(index+1)%3]
			zoneIDs := append([]uint64{stoppedID}, s.LocatePartition(3 - partitionID).Partition.Voters[:2]...)
			if isLast {
				slices.Reverse(zoneIDs)
			}
			s.SleepFor(time.Second)
			s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), stoppedID))
			crashed.CrashProcess(sim.CrashPowerLoss)
			for _, id := range zoneIDs {
				s.SleepFor(time.Second)
				s.GetMachine(id).TerminateProcess(func() {})
			}
			s.SleepFor(2 * sim.SettleDuration)
			for _, id := range zoneIDs {
				s.GetMachine(id).StartProcess()
			}
			if isLast {
				s.ExpectKnownIssue(isWaitingForVoter(s, partitionID, key, stoppedID, crashed.ID))
			} else {
				s.PutValue(key, "paid")
			}
			crashed.StartProcess()
		})
	}
}

// Expected to fail: the partition must serve at the stopped voter's return, as it does without the split.
func TestKnownIssueSplitVoidsReceipt(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		voterIDs := s.LocatePartition(1).Partition.Voters
		stopped, crashed := s.GetMachine(voterIDs[1]), s.GetMachine(voterIDs[2])
		s.SleepFor(time.Second)
		stopped.TerminateProcess(func() {})
		s.SleepFor(sim.SettleDuration)
		_, err := s.Admin.SplitPartition(s.NewContext(), []byte("c"))
		s.RequireSuccess("split", err)
		s.SleepFor(time.Second)
		crashed.CrashProcess(sim.CrashKill)
		stopped.StartProcess()
		s.ExpectKnownIssue(isWaitingForVoter(s, 1, sim.FirstKey, stopped.ID, crashed.ID))
	})
}
