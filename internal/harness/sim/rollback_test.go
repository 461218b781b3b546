package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/gateway"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// maxRollbackDelay is the documented time from a reachable leader to the release of
// an aborted transaction's locks.
const maxRollbackDelay = 2 * time.Second

// requireReleased writes keys through a new client, whose requests tell the client of
// the aborted transaction nothing about the leaders.
func (s *script) requireReleased(keys ...[]byte) {
	writer := s.control.connectClient(s.getClientConfig())
	s.requireMaxDuration("the release of the locks", maxRollbackDelay, func() {
		for _, key := range keys {
			s.requireSuccess("put "+string(key), writer.Put(s.newContext(), key, []byte("free")))
		}
	})
}

// dropFinishes loses the one-way rollbacks of all clients.
func (s *script) dropFinishes() *filter {
	return s.network.addFilter(false, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		return request.GetFinish() != nil
	})
}

// delayStatements withholds all statements until the filter is removed.
func (s *script) delayStatements() *filter {
	return s.network.addFilter(true, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		return request.GetStatement() != nil
	})
}

func (s *script) requireLockTimeout(key []byte, timeout time.Duration) {
	_, _, err := s.store.Begin().GetForUpdate(s.control.newTimeoutContext(timeout), key)
	s.require(errors.As(err, new(*client.AbortedError)), "GetForUpdate returned %v, expected an abort", err)
}

func newGateway(store *client.Client) gatewayapi.GatewayServer {
	return gateway.NewService(func(context.Context) (*client.Client, error) { return store, nil })
}

// beginOnGateway returns the token of a transaction that has locked keys, and whose
// home is partition 1.
func (s *script) beginOnGateway(service gatewayapi.GatewayServer, keys ...[]byte) []byte {
	begun, err := service.Begin(s.newContext(), &gatewayapi.BeginRequest{Key: firstKey, TimeoutMs: 20_000})
	s.requireSuccess("begin", err)
	executed, err := service.Execute(s.newContext(), newLockRequest(begun.Token, keys...))
	s.requireSuccess("lock keys", err)
	return executed.Token
}

func newLockRequest(token []byte, keys ...[]byte) *gatewayapi.ExecuteRequest {
	request := &gatewayapi.ExecuteRequest{Token: token}
	for _, key := range keys {
		request.Reads = append(request.Reads, &gatewayapi.Read{Key: key, ForUpdate: true})
	}
	return request
}

func (s *script) rollBackOnGateway(service gatewayapi.GatewayServer, token []byte) {
	response, err := service.Rollback(s.newContext(), &gatewayapi.RollbackRequest{Token: token})
	s.requireSuccess("roll back", err)
	s.require(response.Status == gatewayapi.Status_STATUS_ABORTED, "Rollback returned %s, expected aborted", response.Status)
}

func TestRollbackDuringFaultReleasesLocks(t *testing.T) {
	// Each fault calls rollBack, and returns once partition 2 can serve.
	faults := []struct {
		name string
		run  func(s *script, rollBack func())
	}{
		{"cut from the client", func(s *script, rollBack func()) {
			cut := s.network.addFilter(false, func(p *packet) bool { return p.from >= firstHostID && p.to == 2 })
			rollBack()
			s.sleepFor(3 * time.Second)
			s.network.removeFilter(cut)
		}},
		{"kill of the previous leader", func(s *script, rollBack func()) {
			s.transferLeader(2, 3)
			s.getMachine(2).crashProcess(crashKill)
			rollBack()
		}},
		{"pause of the previous leader", func(s *script, rollBack func()) {
			s.transferLeader(2, 3)
			s.getMachine(2).process.isPaused = true
			rollBack()
			s.requireReleased(secondKey)
			s.getMachine(2).crashProcess(crashKill)
		}},
		{"switch", func(s *script, rollBack func()) {
			s.dropFinishes()
			rollBack()
			s.transferLeader(2, 3)
		}},
		{"split and switch", func(s *script, rollBack func()) {
			_, err := s.admin.SplitPartition(s.newContext(), secondKey)
			s.requireSuccess("split", err)
			s.transferLeader(2, 3)
			s.dropFinishes()
			rollBack()
		}},
	}
	for _, fault := range faults {
		t.Run("Go client/"+fault.name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				fault.run(s, s.beginWithLocks(firstKey, secondKey).Rollback)
				s.requireReleased(firstKey, secondKey)
			})
		})
		t.Run("gateway/"+fault.name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				service := newGateway(s.store)
				token := s.beginOnGateway(service, firstKey, secondKey)
				fault.run(s, func() { s.rollBackOnGateway(service, token) })
				s.requireReleased(firstKey, secondKey)
			})
		})
	}
}

func TestRollbackWithoutMajorityReleasesLocks(t *testing.T) {
	for name, startOutage := range map[string]func(*script) *filter{
		"while serving": (*script).isolateNodes, "after a seal": (*script).isolateNodesAfterSeal,
	} {
		for _, duration := range []time.Duration{2 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				runScript(t, newScriptConfig(), func(s *script) {
					txn := s.beginWithLocks(firstKey, secondKey)
					cut := startOutage(s)
					txn.Rollback()
					s.sleepFor(duration)
					s.network.removeFilter(cut)
					s.requireReleased(firstKey, secondKey)
				})
			})
		}
	}
}

func TestFirstStatementThatTimesOutWithoutMajorityLeavesNoLock(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		// The statement waits for holder, and gets the lock when that has committed.
		holder := s.beginWithLocks(firstKey)
		s.requireSuccess("put", holder.Put(s.newContext(), firstKey, []byte("held")))
		cut := s.network.addFilter(true, func(p *packet) bool { return p.from < firstHostID && p.to < firstHostID })
		commit := s.control.startTask(func() error { return holder.Commit(s.newContext()) })
		s.requireLockTimeout(firstKey, 2*time.Second)
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		s.requireReleased(firstKey)
		s.requireSuccess("commit", s.waitForTask("the commit", commit))
	})
}

func TestStatementAfterRollbackTakesNoLock(t *testing.T) {
	// Node 1 leads partition 1 again after each of these.
	events := map[string]func(*script){
		"same term": func(*script) {},
		"switches": func(s *script) {
			s.transferLeader(1, 3)
			s.transferLeader(1, 1)
		},
		"failover": func(s *script) {
			cut := s.network.addFilter(false, func(p *packet) bool {
				return p.involvesEndpoint(1) && p.from < firstHostID && p.to < firstHostID
			})
			s.sleepFor(2 * time.Second)
			s.network.removeFilter(cut)
			s.transferLeader(1, 1)
		},
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				delay := s.delayStatements()
				s.requireLockTimeout(firstKey, statementTimeout)
				s.sleepFor(3 * time.Second)
				event(s)
				s.network.removeFilter(delay)
				s.sleepFor(100 * time.Millisecond)
				s.requireReleased(firstKey)
			})
		})
	}
}

func TestGatewayRollbackReleasesLocksOfUnansweredStatement(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		t.Run(fmt.Sprint("statement arrives after the rollback: ", isLate), func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				service := newGateway(s.store)
				token := s.beginOnGateway(service, firstKey)
				delay := s.delayStatements()
				_, err := service.Execute(s.control.newTimeoutContext(statementTimeout), newLockRequest(token, secondKey))
				s.require(err != nil, "Execute succeeded, expected a timeout")
				if !isLate {
					s.network.removeFilter(delay)
					s.sleepFor(100 * time.Millisecond)
				}
				// The token does not name partition 2.
				s.rollBackOnGateway(service, token)
				s.network.removeFilter(delay)
				s.sleepFor(100 * time.Millisecond)
				s.requireReleased(firstKey, secondKey)
			})
		})
	}
}

func TestGatewayRollbackOutlastsGateway(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		store := s.control.connectClient(s.getClientConfig())
		service := newGateway(store)
		token := s.beginOnGateway(service, firstKey, secondKey)
		s.dropFinishes()
		s.rollBackOnGateway(service, token)
		s.requireSuccess("close", store.Close())
		s.requireReleased(firstKey, secondKey)
	})
}

func TestWaiterDoesNotAbortIdleGatewayTransaction(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		service := newGateway(s.store)
		token := s.beginOnGateway(service, firstKey, secondKey)
		writer := s.control.startTask(func() error { return s.store.Put(s.newContext(), secondKey, []byte("free")) })
		s.sleepFor(5 * time.Second)
		s.require(!writer.isDone, "a put returned %v, expected it to wait for the open transaction", writer.err)
		_, err := service.Commit(s.newContext(), &gatewayapi.CommitRequest{Token: token})
		s.requireSuccess("commit", err)
		s.requireSuccess("put", s.waitForTask("the put", writer))
	})
}

func TestDeposedLeaderDoesNotAcknowledgeRelease(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		stale := s.control.connectClient(s.getClientConfig())
		s.requireValue(stale, firstKey, "")
		s.requireValue(stale, secondKey, "")
		s.getMachine(1).process.isPaused = true
		s.putValue(firstKey, "old")
		_, token, err := s.store.BeginDetached(s.newContext(), secondKey, nil)
		s.requireSuccess("begin", err)
		_, token, err = s.store.ExecuteDetached(s.newContext(), token, newPutStatement(firstKey, "new"))
		s.requireSuccess("write on the successor", err)

		peerMessages := s.resumeDeposedLeader()
		// Neither a forwarded Finish nor a query of the home releases the lock.
		s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return message.GetCall() != nil
		})
		s.rollBackOnGateway(newGateway(stale), token)
		s.requireReleased(firstKey)
		s.network.removeFilter(peerMessages)
		s.getMachine(1).crashProcess(crashKill)
	})
}

func TestCopyDoesNotRestoreReleasedLocks(t *testing.T) {
	runScript(t, newCopyConfig(), func(s *script) {
		txn, commitAll := s.beginWithLocks(firstKey), s.openCopiedTransactions()
		// The copy stops after its first chunks, which hold txn.
		isCopying := false
		stall := s.network.addFilter(true, func(p *packet) bool {
			isCopying = isCopying || getEntryBytes(p) >= copiedValueBytes
			return isCopying && p.from == 3 && p.to == 1 && p.class == env.ClassData
		})
		transfer := s.startTransfer(1, 3)
		s.waitForMetric("handoff_bytes")
		s.dropFinishes()
		txn.Rollback()
		// The client has its acknowledgement by then, and sends nothing more.
		s.sleepFor(maxRollbackDelay)
		s.network.removeFilter(stall)
		s.requireSuccess("transfer", s.waitForTask("the transfer", transfer))
		s.requireReleased(firstKey)
		commitAll()
	})
}
