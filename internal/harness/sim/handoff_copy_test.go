package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const copiedTransactionCount, copiedValueBytes = 20, 1000

// newCopyConfig gives each transaction of openCopiedTransactions a chunk of its own.
func newCopyConfig() clusterConfig {
	config := newScriptConfig()
	config.settings.BulkBytes = copiedValueBytes
	return config
}

// openCopiedTransactions opens transactions on partition 1, and returns the function
// that commits them.
func (s *script) openCopiedTransactions() (commitAll func()) {
	var transactions []*client.Txn
	for index := range copiedTransactionCount {
		txn := s.store.Begin(client.WithoutRebuild())
		s.requireSuccess("put", txn.Put(s.newContext(), fmt.Appendf(nil, "c%d", index), make([]byte, copiedValueBytes)))
		s.requireSuccess("flush", txn.Flush(s.newContext()))
		transactions = append(transactions, txn)
	}
	return func() {
		for _, txn := range transactions {
			s.requireSuccess("commit", txn.Commit(s.newContext()))
		}
	}
}

func getEntryBytes(p *packet) (byteCount int) {
	message, _ := p.message.(*peerpb.PeerMessage)
	for _, entry := range message.GetRaft().GetEntries() {
		byteCount += len(entry.Data)
	}
	return byteCount
}

func TestThirdVoterGetsCopiedHandoffFromNewLeader(t *testing.T) {
	runScript(t, newCopyConfig(), func(s *script) {
		commitAll := s.openCopiedTransactions()
		bytesBySender := map[uint64]int{}
		s.network.addFilter(false, func(p *packet) bool {
			if p.to == 2 {
				bytesBySender[p.from] += getEntryBytes(p)
			}
			return false
		})
		s.transferLeader(1, 3)
		s.waitUntil("node 2 has the handoff", func() error {
			if bytesBySender[3] < copiedTransactionCount*copiedValueBytes {
				return fmt.Errorf("node 2 got %v bytes of entries, by sender", bytesBySender)
			}
			return nil
		})
		s.require(bytesBySender[1] < copiedValueBytes, "the old leader sent %d bytes of entries to node 2, expected no chunk", bytesBySender[1])
		commitAll()
	})
}

func TestCommitsContinueWhenCopyTargetStopsAcknowledging(t *testing.T) {
	runScript(t, newCopyConfig(), func(s *script) {
		commitAll := s.openCopiedTransactions()
		// Pings still pass, so the switch goes on until its timeout.
		isCopying := false
		cut := s.network.addFilter(true, func(p *packet) bool {
			isCopying = isCopying || getEntryBytes(p) >= copiedValueBytes
			return isCopying && p.from == 1 && p.to == 3 && p.class == env.ClassData
		})
		transfer := s.startTransfer(1, 3)
		s.waitForMetric("handoff_bytes")
		s.requireMaxDuration("a commit", 600*time.Millisecond, func() { s.putValue(firstKey, "during the copy") })
		s.network.removeFilter(cut)
		s.requireSuccess("transfer", s.waitForTask("the transfer", transfer))
		commitAll()
	})
}

func TestLeaderWithStalledDiskCopiesToBothVoters(t *testing.T) {
	const stepDownTimeout, writeInterval = 1500 * time.Millisecond, 50 * time.Millisecond
	runScript(t, newCopyConfig(), func(s *script) {
		commitAll := s.openCopiedTransactions()
		stalled := s.getMachine(1)
		stalled.disk.stallEnd = maxRunDuration
		// New entries keep the target acknowledging, but only both followers are a majority.
		var writes []*future
		for deadline := s.now + stepDownTimeout; s.now < deadline; s.sleepFor(writeInterval) {
			key := fmt.Appendf(nil, "d%d", len(writes))
			writes = append(writes, s.control.startTask(func() error { return s.store.Put(s.newContext(), key, key) }))
		}
		s.require(writes[0].isDone, "the first write has not ended %v after the stall", stepDownTimeout)
		stalled.disk.stallEnd = 0
		for _, write := range writes {
			s.requireSuccess("put", s.waitForTask("a write", write))
		}
		commitAll()
	})
}

func TestRenewalDuringSwitchReachesSuccessor(t *testing.T) {
	// The renewal arrives during the copy, around the seal, or after the takeover.
	for delay := 15 * time.Millisecond; delay <= 120*time.Millisecond; delay += 15 * time.Millisecond {
		runScript(t, newCopyConfig(), func(s *script) {
			commitAll := s.openCopiedTransactions()
			delayRenewals := s.network.addFilter(false, func(p *packet) bool {
				if request, _ := p.message.(*api.Request); request.GetKeepAlive() == nil {
					return false
				}
				s.startTransfer(1, p.to%3+1)
				s.schedule(delay, p.deliver)
				return true
			})
			s.sleepFor(2 * api.IdleTimeout)
			s.network.removeFilter(delayRenewals)
			commitAll()
		})
	}
}

func TestCopyDoesNotExtendTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	runScript(t, newCopyConfig(), func(s *script) {
		startTime := s.now
		txn := s.store.Begin(client.WithTimeout(timeout), client.WithoutIdleExpiry())
		s.requireSuccess("put", txn.Put(s.newContext(), firstKey, make([]byte, copiedTransactionCount*copiedValueBytes)))
		s.requireSuccess("flush", txn.Flush(s.newContext()))
		s.sleepFor(timeout / 2)
		s.waitUntil("node 1 is drained", func() error { return s.admin.Drain(s.newContext(), 1) })
		s.putValue(firstKey, "after the timeout")
		elapsed := s.now - startTime
		s.require(elapsed >= timeout && elapsed < timeout+time.Second, "the lock was held for %v, expected its timeout of %v", elapsed, timeout)
	})
}

func (s *script) getMetric(nodeID uint64, name string) uint64 {
	return s.getMachine(nodeID).process.node.GetMetrics().Snapshot()[name]
}

func TestDrainSurvivesPowerLoss(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		for _, expected := range []bool{true, false} {
			change := s.admin.Undrain
			if expected {
				change = s.admin.Drain
			}
			s.waitUntil("the drain has changed", func() error { return change(s.newContext(), 1) })
			s.getMachine(1).crashProcess(crashPowerLoss)
			s.getMachine(1).startProcess()
			s.waitUntil("node 1 answers", func() error {
				status, err := s.admin.GetNodeStatus(s.newContext(), 1)
				s.require(err != nil || status.Draining == expected, "draining is %t after the restart, expected %t", status.GetDraining(), expected)
				return err
			})
		}
	})
}
