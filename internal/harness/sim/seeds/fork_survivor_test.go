package seeds

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A reader that crossed the lost commit unaware could archive the other half of its payment.
func TestReaderLearnsOfRollbackFromReplicaThatKeptRunning(t *testing.T) {
	t.Parallel()
	for _, config := range []sim.ClusterConfig{sim.NewScriptConfig(), sim.NewFiveVoterConfig()} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("nodes=%d,paused=%t", config.NodeCount, isPaused), func(t *testing.T) {
				sim.RunScriptSeeds(t, config, 6, func(s *sim.Script) { rollBackAroundLeader(s, isPaused) })
			})
		}
	}
}

// rollBackAroundLeader cuts off or pauses the leader, while the other replicas commit and then lose that commit.
func rollBackAroundLeader(s *sim.Script, isPaused bool) {
	feed := createArchiveFeed(s)
	s.SleepFor(3 * time.Second)
	_, position := readFork(s, feed, feed.StartTimestamp)
	s.SleepFor(time.Second)
	survivor := s.GetMachine(s.LocatePartition(1).LeaderId)
	others := slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m == survivor })
	var images []*sim.DiskImage
	for _, m := range others {
		images = append(images, s.CopyDisk(m.ID))
	}
	cut := s.DropPeerMessages(func(p *sim.Packet, _ *peerpb.PeerMessage) bool { return p.InvolvesEndpoint(survivor.ID) })
	survivor.Process.IsPaused = isPaused
	if !isPaused {
		// The leader proposes the timestamp of this payment without a quorum.
		s.StartPayment(s.Store, 0, 100*time.Millisecond)
	}
	s.SleepFor(s.DrawDuration(0, time.Second))
	s.PutValue(sim.FirstKey, "lost")
	_, lostTimestamp := readFork(s, feed, position)
	s.SleepFor(time.Second)
	for _, m := range others {
		m.CrashProcess(sim.CrashKill)
	}
	// The new history may use the terms of the lost one.
	maps.DeleteFunc(s.Leaders, func(_ sim.PartitionTerm, leader *sim.Process) bool { return leader != survivor.Process })
	for index, m := range others {
		m.Image = images[index]
		m.StartProcess()
	}
	if s.Network.RemoveFilter(cut); isPaused {
		survivor.Process.ResumeExecution()
	}
	s.PutValue(sim.FirstKey, "later")
	s.WaitUntilHealthy()
	s.TransferLeader(1, survivor.ID)
	for _, timestamp := range []int64{position, lostTimestamp} {
		requireFork(s, feed, timestamp, lostTimestamp)
	}
}
