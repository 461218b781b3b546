package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// statementTimeout ends a call that waits for a partition without a majority.
	statementTimeout = 500 * time.Millisecond
	// maxReleaseDelay covers an election and a sweep of the contexts.
	maxReleaseDelay = time.Second
)

func (s *script) beginWithLocks(keys ...[]byte) *client.Txn {
	txn := s.store.Begin()
	_, err := txn.GetManyForUpdate(s.newContext(), keys...)
	s.requireSuccess("lock keys", err)
	return txn
}

// isolateNodes cuts all links between nodes, and waits until the nodes detect that.
func (s *script) isolateNodes() *filter {
	cut := s.network.addFilter(false, func(p *packet) bool { return p.from < firstHostID && p.to < firstHostID })
	s.sleepFor(time.Second)
	return cut
}

// isolateNodesAfterSeal is isolateNodes, once partition 1 has sealed a handoff.
func (s *script) isolateNodesAfterSeal() *filter {
	isSealed := false
	cut := s.network.addFilter(false, func(p *packet) bool {
		message, isFromPeer := p.message.(*peerpb.PeerMessage)
		isSealed = isSealed || message.GetTakeOver() != nil
		return isSealed && isFromPeer
	})
	_, err := s.admin.TransferLeader(s.control.newTimeoutContext(time.Second), 1, 3)
	s.require(isSealed && err != nil, "the switch returned %v with isSealed %t, expected a timeout after the seal", err, isSealed)
	return cut
}

func TestLocksOfTimedOutStatementEndWithOutage(t *testing.T) {
	outages := []struct {
		name  string
		start func(*script) *filter
	}{
		{"while serving", (*script).isolateNodes},
		{"after a seal", (*script).isolateNodesAfterSeal},
	}
	for _, outage := range outages {
		t.Run(outage.name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				txn := s.beginWithLocks(firstKey, secondKey)
				cut := outage.start(s)
				_, _, err := txn.Get(s.control.newTimeoutContext(statementTimeout), []byte("b"))
				s.require(errors.As(err, new(*client.AbortedError)), "Get returned %v, expected an abort", err)
				s.sleepFor(2 * time.Second)
				s.network.removeFilter(cut)
				s.requireMaxDuration("the release of the locks", maxReleaseDelay, func() {
					s.putValue(firstKey, "free")
					s.putValue(secondKey, "free")
				})
			})
		})
	}
}

func TestLocksOfLostRollbackExpireAfterOutage(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		aborted, live := s.beginWithLocks(firstKey), s.beginWithLocks([]byte("b"))
		cut := s.isolateNodesAfterSeal()
		s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetRelease() != nil
		})
		aborted.Rollback()
		s.sleepFor(api.IdleTimeout)
		s.network.removeFilter(cut)
		s.requireMaxDuration("the expiry", api.IdleTimeout+maxReleaseDelay, func() { s.putValue(firstKey, "free") })
		s.requireSuccess("commit the other transaction", live.Commit(s.newContext()))
	})
}

func TestPreparedLocksEndWithOutageOfOtherParticipant(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		cut := s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return message.GetPartitionId() == 2
		})
		s.commitWithUnknownOutcome(client.Put(firstKey, []byte("debit")), client.Put(secondKey, []byte("credit")))
		writer := s.control.startTask(func() error { return s.store.Put(s.newContext(), firstKey, []byte("free")) })
		s.sleepFor(api.IdleTimeout + 2*time.Second)
		s.require(!writer.isDone, "a put returned %v, expected it to wait for the prepared transaction", writer.err)
		s.network.removeFilter(cut)
		s.sleepFor(maxReleaseDelay)
		s.require(writer.isDone && writer.err == nil, "the put has isDone %t and error %v, expected success", writer.isDone, writer.err)
	})
}
