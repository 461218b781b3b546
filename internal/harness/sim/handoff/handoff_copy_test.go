package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestThirdVoterGetsCopiedHandoffFromNewLeader(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCopyConfig(), func(s *sim.Script) {
		commitAll := s.OpenCopiedTransactions()
		bytesBySender := map[uint64]int{}
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if p.To == 2 {
				bytesBySender[p.From] += sim.GetEntryBytes(p)
			}
			return false
		})
		s.TransferLeader(1, 3)
		s.WaitUntil("node 2 has the handoff", func() error {
			if bytesBySender[3] < sim.CopiedTransactionCount*sim.CopiedValueBytes {
				return fmt.Errorf("node 2 got %v bytes of entries, by sender", bytesBySender)
			}
			return nil
		})
		s.Require(bytesBySender[1] < sim.CopiedValueBytes, "the old leader sent %d bytes of entries to node 2, expected no chunk", bytesBySender[1])
		commitAll()
	})
}

func TestCommitsContinueWhenCopyTargetStopsAcknowledging(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCopyConfig(), func(s *sim.Script) {
		commitAll := s.OpenCopiedTransactions()
		// Pings still pass, so the switch goes on until its timeout.
		isCopying := false
		cut := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			isCopying = isCopying || sim.GetEntryBytes(p) >= sim.CopiedValueBytes
			return isCopying && p.From == 1 && p.To == 3 && p.Class == env.ClassData
		})
		transfer := s.StartTransfer(1, 3)
		s.WaitForMetric("handoff_bytes")
		s.RequireMaxDuration("a commit", 600*time.Millisecond, func() { s.PutValue(sim.FirstKey, "during the copy") })
		s.Network.RemoveFilter(cut)
		s.RequireSuccess("transfer", s.WaitForTask("the transfer", transfer))
		commitAll()
	})
}

func TestLeaderWithStalledDiskCopiesToBothVoters(t *testing.T) {
	t.Parallel()
	const stepDownTimeout, writeInterval = 1500 * time.Millisecond, 50 * time.Millisecond
	sim.RunScript(t, sim.NewCopyConfig(), func(s *sim.Script) {
		commitAll := s.OpenCopiedTransactions()
		stalled := s.GetMachine(1)
		stalled.Disk.StallEnd = sim.MaxRunDuration
		// New entries keep the target acknowledging, but only both followers are a majority.
		var writes []*sim.Future
		for deadline := s.Now + stepDownTimeout; s.Now < deadline; s.SleepFor(writeInterval) {
			key := fmt.Appendf(nil, "d%d", len(writes))
			writes = append(writes, s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), key, key) }))
		}
		s.Require(writes[0].IsDone, "the first write has not ended %v after the stall", stepDownTimeout)
		stalled.Disk.StallEnd = 0
		for _, write := range writes {
			s.RequireSuccess("put", s.WaitForTask("a write", write))
		}
		commitAll()
	})
}

func TestRenewalDuringSwitchReachesSuccessor(t *testing.T) {
	t.Parallel()
	// The renewal arrives during the copy, around the seal, or after the takeover.
	for delay := 15 * time.Millisecond; delay <= 120*time.Millisecond; delay += 15 * time.Millisecond {
		sim.RunScript(t, sim.NewCopyConfig(), func(s *sim.Script) {
			commitAll := s.OpenCopiedTransactions()
			delayRenewals := s.Network.AddFilter(false, func(p *sim.Packet) bool {
				if request, _ := p.Message.(*api.Request); request.GetRenewLease() == nil {
					return false
				}
				if s.GetMachine(p.To).Process.Node.GetRoute(1).LeaderId == p.To {
					s.StartTransfer(1, p.To%3+1)
				}
				s.Schedule(delay, p.Deliver)
				return true
			})
			s.SleepFor(2 * api.IdleTimeout)
			s.Network.RemoveFilter(delayRenewals)
			commitAll()
		})
	}
}

func TestCopyDoesNotExtendTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second
	sim.RunScript(t, sim.NewCopyConfig(), func(s *sim.Script) {
		startTime := s.Now
		txn := s.Store.Begin(client.WithTimeout(timeout), client.WithoutIdleExpiry())
		s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, make([]byte, sim.CopiedTransactionCount*sim.CopiedValueBytes)))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		s.SleepFor(timeout / 2)
		s.WaitUntil("node 1 is drained", func() error { return s.Admin.Drain(s.NewContext(), 1) })
		s.PutValue(sim.FirstKey, "after the timeout")
		elapsed := s.Now - startTime
		s.Require(elapsed >= timeout && elapsed < timeout+time.Second, "the lock was held for %v, expected its timeout of %v", elapsed, timeout)
	})
}

func TestDrainSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for _, expected := range []bool{true, false} {
			change := s.Admin.Undrain
			if expected {
				change = s.Admin.Drain
			}
			s.WaitUntil("the drain has changed", func() error { return change(s.NewContext(), 1) })
			s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
			s.GetMachine(1).StartProcess()
			s.WaitUntil("node 1 answers", func() error {
				status, err := s.Admin.GetNodeStatus(s.NewContext(), 1)
				s.Require(err != nil || status.Draining == expected, "draining is %t after the restart, expected %t", status.GetDraining(), expected)
				return err
			})
		}
	})
}
