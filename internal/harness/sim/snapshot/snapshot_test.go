package snapshot

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestLearnerIsPromotedAfterOneSnapshotDespiteSwitches(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			sim.RunScript(t, sim.NewSlowCopyConfig(), func(s *sim.Script) {
				s.StartWipedLearner()
				transfers, isStopped := s.RecordTransfers(), false
				repeat := func(interval time.Duration, action func(index uint64) error) *sim.Future {
					return s.Control.StartTask(func() (err error) {
						for index := uint64(0); err == nil && !isStopped; index++ {
							s.SleepFor(interval)
							err = action(index)
						}
						return err
					})
				}
				switches := repeat(interval, func(index uint64) error {
					_, err := s.Admin.TransferLeader(s.NewContext(), 1, 2-index%2)
					return err
				})
				// The writes during the copy exceed ReplicaLogBytes.
				writes := repeat(30*time.Millisecond, func(uint64) error {
					return s.Store.Apply(s.NewContext(), client.Put(sim.FirstKey, make([]byte, 600)))
				})
				s.RequireMaxDuration("the promotion", 2*sim.SlowCopyDuration, func() { s.WaitForVoterCount(1, 3) })
				isStopped = true
				s.RequireSuccess("switch", s.WaitForTask("the switches", switches))
				s.RequireSuccess("write", s.WaitForTask("the writes", writes))
				s.Require(len(transfers) == 1, "%d snapshots were started, expected 1", len(transfers))
			})
		})
	}
}

func TestLostAcknowledgementCausesNoSecondSnapshot(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewSlowCopyConfig(), func(s *sim.Script) {
		s.StartWipedLearner()
		transfers, isLost := s.RecordTransfers(), false
		s.WaitForChunk(transfers)
		s.PutValue(sim.FirstKey, "follows the snapshot")
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			response := sim.DecodeRaftMessage(p.Message)
			if isLost || p.From != 3 || message.GetPartitionId() != 1 || response.GetType() != raftpb.MsgAppResp || response.GetReject() {
				return false
			}
			isLost = true
			return true
		})
		s.WaitForVoterCount(1, 3)
		s.Require(isLost && len(transfers) == 1, "%d snapshots were started, expected 1; acknowledgement lost: %t", len(transfers), isLost)
	})
}

func TestSnapshotRestartsSoonAfterItsDeposedSenderFails(t *testing.T) {
	t.Parallel()
	for _, kind := range []sim.CrashKind{sim.CrashKill, sim.CrashPowerLoss} {
		t.Run(string(kind), func(t *testing.T) {
			sim.RunScript(t, sim.NewSlowCopyConfig(), func(s *sim.Script) {
				s.StartWipedLearner()
				s.WaitForChunk(s.RecordTransfers())
				s.TransferLeader(1, 2)
				s.GetMachine(1).CrashProcess(kind)
				s.GetMachine(1).StartProcess()
				s.RequireMaxDuration("the next snapshot", 2*time.Second, func() { s.WaitForChunk(s.RecordTransfers()) })
			})
		})
	}
}

func TestDeposedSenderReleasesEngineSnapshot(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name        string
		endTransfer func(s *sim.Script)
	}{
		{"the transfer completes", func(s *sim.Script) { s.WaitForVoterCount(1, 3) }},
		{"the receiver fails", func(s *sim.Script) { s.GetMachine(3).CrashProcess(sim.CrashKill) }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewSlowCopyConfig(), func(s *sim.Script) {
				s.StartWipedLearner()
				s.WaitForChunk(s.RecordTransfers())
				s.TransferLeader(1, 2)
				sender := s.GetMachine(1).Process
				s.Require(sender.ViewCount > 0, "the deposed sender has no engine snapshot, expected one")
				testCase.endTransfer(s)
				s.SleepFor(200 * time.Millisecond)
				s.Require(sender.ViewCount == 0, "the sender has %d engine snapshots, expected 0", sender.ViewCount)
			})
		})
	}
}
