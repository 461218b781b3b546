package seeds

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// The isolated leader logs a payment after the lost period, and restarts. Only it has that entry, and commits it in its next term.
func TestForkPrecedesEntriesThatSurvivorProposedWithoutQuorum(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 6, func(s *sim.Script) {
		feed := createArchiveFeed(s)
		s.SleepFor(3 * time.Second)
		_, position := readFork(s, feed, feed.StartTimestamp)
		s.SleepFor(time.Second)
		survivor, others := s.GetMachine(1), s.Machines[1:]
		images := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		lateStore := s.Control.ConnectClient(s.GetClientConfig())
		s.RequireValue(lateStore, sim.FirstKey, "")
		cut := s.DropPeerMessages(func(p *sim.Packet, _ *peerpb.PeerMessage) bool { return p.InvolvesEndpoint(survivor.ID) })
		survivor.Process.IsPaused = true
		s.PutValue(sim.FirstKey, "lost")
		_, lostTimestamp := readFork(s, feed, position)
		s.SleepFor(time.Second)
		for _, m := range others {
			m.CrashProcess(sim.CrashKill)
		}
		survivor.Process.DiscardDeferredInput()
		s.Control.StartTask(func() error {
			return lateStore.Apply(s.Control.NewTimeoutContext(300*time.Millisecond), client.Put([]byte("b"), nil))
		})
		s.SleepFor(50 * time.Millisecond)
		survivor.Process.ResumeExecution()
		s.SleepFor(time.Second)
		survivor.CrashProcess(sim.CrashKill)
		clear(s.Leaders)
		s.Network.RemoveFilter(cut)
		survivor.StartProcess()
		for index, m := range others {
			m.Image = images[index]
			m.StartProcess()
		}
		s.PutValue(sim.FirstKey, "later")
		requireFork(s, feed, lostTimestamp, lostTimestamp)
	})
}
