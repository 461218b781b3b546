package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

func (s *script) startTransfer(partitionID, nodeID uint64) *future {
	return s.control.startTask(func() error {
		_, err := s.admin.TransferLeader(s.control.newTimeoutContext(5*time.Second), partitionID, nodeID)
		return err
	})
}

func TestLeaderServesWhileSwitchTargetAwaitsSnapshot(t *testing.T) {
	runScript(t, newShortLogConfig(), func(s *script) {
		snapshots := s.network.addFilter(true, func(p *packet) bool { return p.class == env.ClassBulk })
		s.makeReplicaLag(3, "new")
		s.waitForStep(stepSnapshotOffer)
		term := s.locatePartition(1).Term
		transfer := s.startTransfer(1, 3)
		for index := range 30 {
			s.requireMaxDuration("a put", 100*time.Millisecond, func() { s.putValue(firstKey, fmt.Sprint(index)) })
			s.sleepFor(100 * time.Millisecond)
		}
		route := s.locatePartition(1)
		s.require(route.LeaderId == 1 && route.Term == term, "node %d leads term %d, expected node 1 and term %d", route.LeaderId, route.Term, term)

		s.network.removeFilter(snapshots)
		_ = s.waitForTask("the first transfer", transfer) // The leader may have refused it.
		s.transferLeader(1, 3)
		s.requireValue(s.store, firstKey, "29")
	})
}

func TestOpenTransactionSurvivesSwitchTargetThatDiesAfterSeal(t *testing.T) {
	for _, kind := range []crashKind{crashKill, crashPowerLoss} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				txn := s.store.Begin(client.WithoutRebuild())
				s.requireSuccess("put", txn.Put(s.newContext(), firstKey, []byte("handed off")))
				s.requireSuccess("flush", txn.Flush(s.newContext()))
				crash := s.crashAtStep(stepTakeOver, 3, kind)
				transfer := s.startTransfer(1, 3)
				s.requireSuccess("crash", s.waitForTask("the crash", crash))
				s.requireMaxDuration("the commit", 2*time.Second, func() { s.requireSuccess("commit", txn.Commit(s.newContext())) })
				s.requireValue(s.store, firstKey, "handed off")
				s.require(s.waitForTask("the transfer", transfer) != nil, "the transfer to a dead node succeeded")
			})
		})
	}
}

func TestReadLockBlocksWriterAfterSwitch(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "old")
		reader := s.store.Begin(client.WithoutRebuild())
		s.requireValue(reader, firstKey, "old")
		s.transferLeader(1, 3)
		writer := s.control.startTask(func() error { return s.store.Put(s.newContext(), firstKey, []byte("new")) })
		s.waitForMetric("lock_waits")
		s.requireValue(reader, firstKey, "old")
		s.require(!writer.isDone, "the writer finished while the reader held its lock")
		s.requireSuccess("commit the reader", reader.Commit(s.newContext()))
		s.requireSuccess("write", s.waitForTask("the writer", writer))
	})
}

func TestSwitchDuringMembershipChangeElectsOneLeader(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	for changeIndex, name := range []string{"addition", "promotion", "removal"} {
		t.Run(name, func(t *testing.T) {
			runScript(t, config, func(s *script) {
				voters := s.locatePartition(1).Partition.Voters
				others := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == 1 })
				target, leaving := others[0], others[1]
				joining := slices.DeleteFunc(s.listOtherNodes(0), func(id uint64) bool { return slices.Contains(voters, id) })[0]

				// The target receives the change, its commit and the switch all at once.
				transfer, changeCount := &future{}, 0
				s.addTrigger(stepConfigurationEntry, func(route link) bool {
					if route.from == 1 {
						changeCount++
					}
					if changeCount <= changeIndex {
						return false
					}
					delay := s.network.addFilter(true, func(p *packet) bool { return p.link == link{1, target, env.ClassData} })
					s.schedule(s.drawDuration(0, 30*time.Millisecond), func() { s.network.removeFilter(delay) })
					transfer = s.startTransfer(1, target)
					return true
				})
				_, err := s.admin.MoveReplica(s.newContext(), 1, leaving, joining)
				s.requireSuccess("move a replica", err)
				s.waitUntil("the move and the switch complete", func() error {
					route := s.locatePartition(1)
					if !transfer.isDone || route.Partition.HasReplica(leaving) || !route.Partition.HasVoter(joining) {
						return fmt.Errorf("the route is %s", formatMessage(route.ProtoReflect()))
					}
					return nil
				})
				s.requireSuccess("transfer", transfer.err)
				s.putValue(firstKey, "served")
			})
		})
	}
}
