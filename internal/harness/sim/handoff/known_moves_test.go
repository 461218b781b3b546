package handoff

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: a leader whose own load reaches a quota that all nodes have must not circulate.
func TestKnownIssueOwnLoadUnderEqualQuotasMovesLeader(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.CPUSlowdown = 20
	sim.SearchKnownIssue(t, sim.ScriptSeedCount, config, func(s *sim.Script) (isShown bool, actual any) {
		endTime := s.Now + 10*time.Second
		var readers []*sim.Future
		for range 8 {
			readers = append(readers, s.Control.StartTask(func() (err error) {
				for err == nil && s.Now < endTime {
					_, _, err = s.Store.Get(s.NewContext(), sim.FirstKey)
				}
				return err
			}))
		}
		// A quota throttles only the node that reaches it, which is the current leader.
		var leaderIDs []uint64
		for ; s.Now < endTime; s.SleepFor(100 * time.Millisecond) {
			for _, m := range s.Machines {
				m.CompetitorCount = 0
			}
			leaderID := s.LocatePartition(1).LeaderId
			leaderIDs, s.GetMachine(leaderID).CompetitorCount = slices.Compact(append(leaderIDs, leaderID)), quarterCoreCompetitorCount
		}
		s.WaitForAll("the readers", readers)
		return len(leaderIDs) > 2, leaderIDs
	})
}

// Expected to fail: an open transaction must survive a switch whose target pauses after its first append.
func TestKnownIssuePausedWinnerOfSwitchLosesHandoff(t *testing.T) {
	t.Parallel()
	sim.SearchKnownIssue(t, sim.ScriptSeedCount, sim.NewScriptConfig(), func(s *sim.Script) (isShown bool, actual any) {
		txn := s.Store.Begin(client.WithoutRebuild())
		s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("open")))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		isPaused := false
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if !isPaused && p.From == 3 && sim.DecodeRaftMessage(p.Message).GetType() == raftpb.MsgApp {
				isPaused = true
				s.Schedule(0, func() { s.GetMachine(3).Process.IsPaused = true })
				s.Schedule(2*time.Second, s.GetMachine(3).Process.ResumeExecution)
			}
			return false
		})
		transfer := s.Control.StartTask(func() error {
			_, err := s.Admin.TransferLeader(s.NewContext(), 1, 3)
			return err
		})
		s.SleepFor(time.Second)
		s.Require(isPaused, "node 3 has sent no append, expected one")
		err := txn.Commit(s.NewContext())
		_ = s.WaitForTask("the transfer", transfer) // It may report the failover.
		return errors.Is(err, client.ErrContextLost), err
	})
}
