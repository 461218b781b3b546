package handoff

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLeaderServesWhileSwitchTargetAwaitsSnapshot(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newShortLogConfig(), func(s *sim.Script) {
		snapshots := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.Class == env.ClassBulk })
		makeReplicaLag(s, 3, "new")
		waitForStep(s, sim.StepSnapshotOffer)
		term := s.LocatePartition(1).Term
		transfer := s.StartTransfer(1, 3)
		for index := range 30 {
			s.RequireMaxDuration("a put", 100*time.Millisecond, func() { s.PutValue(sim.FirstKey, fmt.Sprint(index)) })
			s.SleepFor(100 * time.Millisecond)
		}
		route := s.LocatePartition(1)
		s.Require(route.LeaderId == 1 && route.Term == term, "node %d leads term %d, expected node 1 and term %d", route.LeaderId, route.Term, term)

		s.Network.RemoveFilter(snapshots)
		_ = s.WaitForTask("the first transfer", transfer) // The leader may have refused it.
		s.TransferLeader(1, 3)
		s.RequireValue(s.Store, sim.FirstKey, "29")
	})
}

func TestOpenTransactionSurvivesSwitchTargetThatDiesAfterSeal(t *testing.T) {
	t.Parallel()
	for _, kind := range []sim.CrashKind{sim.CrashKill, sim.CrashPowerLoss} {
		t.Run(string(kind), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				txn := s.Store.Begin(client.WithoutRebuild())
				s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("handed off")))
				s.RequireSuccess("flush", txn.Flush(s.NewContext()))
				crash := s.CrashAtStep(sim.StepTakeOver, 3, kind)
				transfer := s.StartTransfer(1, 3)
				s.RequireSuccess("crash", s.WaitForTask("the crash", crash))
				s.RequireMaxDuration("the commit", 2*time.Second, func() { s.RequireSuccess("commit", txn.Commit(s.NewContext())) })
				s.RequireValue(s.Store, sim.FirstKey, "handed off")
				s.Require(s.WaitForTask("the transfer", transfer) != nil, "the transfer to a dead node succeeded")
			})
		})
	}
}

func TestReadLockBlocksWriterAfterSwitch(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		reader := s.Store.Begin(client.WithoutRebuild())
		s.RequireValue(reader, sim.FirstKey, "old")
		s.TransferLeader(1, 3)
		writer := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.FirstKey, []byte("new")) })
		s.WaitForMetric("lock_waits")
		s.RequireValue(reader, sim.FirstKey, "old")
		s.Require(!writer.IsDone, "the writer finished while the reader held its lock")
		s.RequireSuccess("commit the reader", reader.Commit(s.NewContext()))
		s.RequireSuccess("write", s.WaitForTask("the writer", writer))
	})
}

func TestSwitchDuringMembershipChangeElectsOneLeader(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	for changeIndex, name := range []string{"addition", "promotion", "removal"} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, config, func(s *sim.Script) {
				voters := s.LocatePartition(1).Partition.Voters
				others := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == 1 })
				target, leaving := others[0], others[1]
				joining := slices.DeleteFunc(s.ListOtherNodes(0), func(id uint64) bool { return slices.Contains(voters, id) })[0]

				// The target receives the change, its commit and the switch all at once.
				transfer, changeCount := &sim.Future{}, 0
				s.AddTrigger(sim.StepConfigurationEntry, func(route sim.Link) bool {
					if route.From == 1 {
						changeCount++
					}
					if changeCount <= changeIndex {
						return false
					}
					delay := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.Link == sim.Link{From: 1, To: target, Class: env.ClassData} })
					s.Schedule(s.DrawDuration(0, 30*time.Millisecond), func() { s.Network.RemoveFilter(delay) })
					transfer = s.StartTransfer(1, target)
					return true
				})
				_, err := s.Admin.MoveReplica(s.NewContext(), 1, leaving, joining)
				s.RequireSuccess("move a replica", err)
				s.WaitUntil("the move and the switch complete", func() error {
					route := s.LocatePartition(1)
					if !transfer.IsDone || route.Partition.HasReplica(leaving) || !route.Partition.HasVoter(joining) {
						return fmt.Errorf("the route is %s", sim.FormatMessage(route.ProtoReflect()))
					}
					return nil
				})
				s.RequireSuccess("transfer", transfer.Err)
				s.PutValue(sim.FirstKey, "served")
			})
		})
	}
}
