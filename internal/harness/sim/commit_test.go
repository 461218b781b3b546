package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// commitWithUnknownOutcome runs a commit that must time out.
func (s *script) commitWithUnknownOutcome(operations ...client.Operation) client.TransactionID {
	txn := s.store.Begin()
	defer txn.Rollback()
	err := txn.Commit(s.control.newTimeoutContext(100*time.Millisecond), operations...)
	unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	s.require(isUnknown, "Commit returned %v, expected an unknown outcome", err)
	return unknown.TransactionID
}

func TestDelayedCommitIsRejectedAfterStatusAborted(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		isDelaying := true
		delay := s.network.addFilter(true, func(p *packet) bool { return isDelaying && classifyMessage(p.message) == stepCommitRequest })
		id := s.commitWithUnknownOutcome(client.Put(firstKey, []byte("delayed")))
		isDelaying = false
		s.requireStatus(id, client.StatusAborted)
		s.putValue(firstKey, "later")

		// The refusal must outlast the leader that answered the query.
		s.getMachine(1).crashProcess(crashPowerLoss)
		s.getMachine(1).startProcess()
		s.waitUntilHealthy()
		s.transferLeader(1, 1)
		s.network.removeFilter(delay)
		s.waitForMetric("duplicate_commits")
		s.requireValue(s.store, firstKey, "later")
		s.requireStatus(id, client.StatusAborted)
	})
}

func TestLostCommitResponseLeavesBothPartitionsCommitted(t *testing.T) {
	for _, nodeID := range []uint64{1, 2} {
		t.Run(fmt.Sprintf("response of partition %d", nodeID), func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				loss := s.network.addFilter(false, func(p *packet) bool { return p.from == nodeID && p.to == controlHostID })
				id := s.commitWithUnknownOutcome(client.Put(firstKey, []byte("debit")), client.Put(secondKey, []byte("credit")))
				s.network.removeFilter(loss)
				s.requireValue(s.store, secondKey, "credit")
				s.requireValue(s.store, firstKey, "debit")
				s.requireStatus(id, client.StatusCommitted)
			})
		})
	}
}

func TestCommitResentToNewLeaderAppliesOnce(t *testing.T) {
	testCases := []struct {
		response step
		keys     [][]byte
	}{
		{stepCommittedResponse, [][]byte{firstKey}},
		{stepPreparedResponse, [][]byte{firstKey, secondKey}},
	}
	for _, testCase := range testCases {
		t.Run(string(testCase.response), func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				var operations []client.Operation
				for _, key := range testCase.keys {
					operations = append(operations, client.Add(key, 1))
				}
				s.crashAtStep(testCase.response, 1, crashKill)
				s.requireSuccess("commit", s.store.Begin().Commit(s.newContext(), operations...))
				s.waitForMetric("duplicate_commits")
				for _, key := range testCase.keys {
					s.requireValue(s.store, key, "1")
				}
			})
		})
	}
}

func TestNewLeaderOrdersWritesAfterEarlierSnapshotRead(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "old")
		// Partition 2 gives the snapshot a timestamp far above the other nodes' clocks.
		s.getMachine(2).clockOffset = time.Hour
		s.putValue(secondKey, "ahead")
		s.getMachine(2).clockOffset = 0
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
		s.requireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.requireValue(snapshot, firstKey, "old")

		s.getMachine(1).crashProcess(crashPowerLoss)
		writer := s.store.Begin()
		s.requireSuccess("commit", writer.Commit(s.newContext(), client.Put(firstKey, []byte("new"))))
		s.require(writer.GetCommitTimestamp() > snapshot.GetTimestamp(), "commit timestamp is %d, expected more than the read at %d",
			writer.GetCommitTimestamp(), snapshot.GetTimestamp())
		s.requireValue(snapshot, firstKey, "old")
	})
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "old")
		startRead := func(allowed string) *future {
			return s.control.startTask(func() error {
				response, _ := s.callNode(1, &api.Request{ // Not answering is correct too.
					PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{firstKey}}},
				})
				if values := response.GetResult().GetValues(); len(values) > 0 && string(values[0].Value) != allowed {
					return fmt.Errorf("node 1 returned %q, expected %q or no value", values[0].Value, allowed)
				}
				return nil
			})
		}
		// The confirmations of the first read arrive after the second read.
		isPaused := false
		confirmations := s.network.addFilter(true, func(p *packet) bool { return !isPaused && p.to == 1 && p.from < firstHostID })
		firstRead := startRead("old")
		s.sleepFor(20 * time.Millisecond)
		s.require(!firstRead.isDone && len(confirmations.blocked) > 0, "the first read is not waiting for its confirmations")
		leader := s.getMachine(1).process
		isPaused, leader.isPaused = true, true
		cut := s.network.addFilter(false, func(p *packet) bool { return p.connects([]uint64{2, 3}, []uint64{1}) })

		s.putValue(firstKey, "new")
		secondRead := startRead("new")
		s.sleepFor(10 * time.Millisecond)
		s.network.removeFilter(confirmations)
		s.sleepFor(10 * time.Millisecond)
		leader.resumeExecution()
		s.requireSuccess("read after the pause", s.waitForTask("the second read", secondRead))
		s.network.removeFilter(cut)
	})
}

func TestBriefClockJumpsExpireNoNewTransaction(t *testing.T) {
	config := newScriptConfig()
	config.settings.Retention = 4 * time.Second
	runScript(t, config, func(s *script) {
		s.control.clockOffset = time.Hour
		s.putValue(firstKey, "from the future")
		s.control.clockOffset = 0
		// The second jump spans the expiry of the marks that were taken in the first.
		for _, jumpDuration := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
			s.getMachine(1).clockOffset = time.Hour
			s.sleepFor(jumpDuration)
			s.getMachine(1).clockOffset = 0
			s.sleepFor(3 * time.Second)
		}
		s.putValue(firstKey, "from the present")
	})
}
