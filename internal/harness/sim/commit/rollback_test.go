package commit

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
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// requireReleased writes keys through a new client, whose requests tell the client of
// the aborted transaction nothing about the leaders.
func requireReleased(s *sim.Script, keys ...[]byte) {
	writer := s.Control.ConnectClient(s.GetClientConfig())
	s.RequireMaxDuration("the release of the locks", sim.MaxRollbackDelay, func() {
		for _, key := range keys {
			s.RequireSuccess("put "+string(key), writer.Put(s.NewContext(), key, []byte("free")))
		}
	})
}

// delayStatements withholds all statements until the filter is removed.
func delayStatements(s *sim.Script) *sim.Filter {
	return s.Network.AddFilter(true, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetStatement() != nil
	})
}

func requireLockTimeout(s *sim.Script, key []byte, timeout time.Duration) {
	_, _, err := s.Store.Begin().GetForUpdate(s.Control.NewTimeoutContext(timeout), key)
	s.Require(errors.As(err, new(*client.AbortedError)), "GetForUpdate returned %v, expected an abort", err)
}

func newGateway(store *client.Client) gatewayapi.GatewayServer {
	return gateway.NewService(func(context.Context) (*client.Client, error) { return store, nil })
}

// beginOnGateway returns the token of a transaction that has locked keys, and whose
// home is partition 1.
func beginOnGateway(s *sim.Script, service gatewayapi.GatewayServer, keys ...[]byte) []byte {
	begun, err := service.Begin(s.NewContext(), &gatewayapi.BeginRequest{Key: sim.FirstKey, TimeoutMs: 20_000})
	s.RequireSuccess("begin", err)
	executed, err := service.Execute(s.NewContext(), newLockRequest(begun.Token, keys...))
	s.RequireSuccess("lock keys", err)
	return executed.Token
}

func newLockRequest(token []byte, keys ...[]byte) *gatewayapi.ExecuteRequest {
	request := &gatewayapi.ExecuteRequest{Token: token}
	for _, key := range keys {
		request.Reads = append(request.Reads, &gatewayapi.Read{Key: key, ForUpdate: true})
	}
	return request
}

func rollBackOnGateway(s *sim.Script, service gatewayapi.GatewayServer, token []byte) {
	response, err := service.Rollback(s.NewContext(), &gatewayapi.RollbackRequest{Token: token})
	s.RequireSuccess("roll back", err)
	s.Require(response.Status == gatewayapi.Status_STATUS_ABORTED, "Rollback returned %s, expected aborted", response.Status)
}

func TestRollbackDuringFaultReleasesLocks(t *testing.T) {
	t.Parallel()
	// Each fault calls rollBack, and returns once partition 2 can serve.
	faults := []struct {
		name string
		run  func(s *sim.Script, rollBack func())
	}{
		{"cut from the client", func(s *sim.Script, rollBack func()) {
			cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.From >= sim.FirstHostID && p.To == 2 })
			rollBack()
			s.SleepFor(3 * time.Second)
			s.Network.RemoveFilter(cut)
		}},
		{"kill of the previous leader", func(s *sim.Script, rollBack func()) {
			s.TransferLeader(2, 3)
			s.GetMachine(2).CrashProcess(sim.CrashKill)
			rollBack()
		}},
		{"pause of the previous leader", func(s *sim.Script, rollBack func()) {
			s.TransferLeader(2, 3)
			s.GetMachine(2).Process.IsPaused = true
			rollBack()
			requireReleased(s, sim.SecondKey)
			s.GetMachine(2).CrashProcess(sim.CrashKill)
		}},
		{"switch", func(s *sim.Script, rollBack func()) {
			s.DropFinishes()
			rollBack()
			s.TransferLeader(2, 3)
		}},
		{"split and switch", func(s *sim.Script, rollBack func()) {
			_, err := s.Admin.SplitPartition(s.NewContext(), sim.SecondKey)
			s.RequireSuccess("split", err)
			s.TransferLeader(2, 3)
			s.DropFinishes()
			rollBack()
		}},
	}
	for _, fault := range faults {
		t.Run("Go client/"+fault.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				fault.run(s, s.BeginWithLocks(sim.FirstKey, sim.SecondKey).Rollback)
				requireReleased(s, sim.FirstKey, sim.SecondKey)
			})
		})
		t.Run("gateway/"+fault.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				service := newGateway(s.Store)
				token := beginOnGateway(s, service, sim.FirstKey, sim.SecondKey)
				fault.run(s, func() { rollBackOnGateway(s, service, token) })
				requireReleased(s, sim.FirstKey, sim.SecondKey)
			})
		})
	}
}

func TestRollbackWithoutMajorityReleasesLocks(t *testing.T) {
	t.Parallel()
	for name, startOutage := range map[string]func(*sim.Script) *sim.Filter{
		"while serving": isolateNodes, "after a seal": isolateNodesAfterSeal,
	} {
		for _, duration := range []time.Duration{2 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
					txn := s.BeginWithLocks(sim.FirstKey, sim.SecondKey)
					cut := startOutage(s)
					txn.Rollback()
					s.SleepFor(duration)
					s.Network.RemoveFilter(cut)
					requireReleased(s, sim.FirstKey, sim.SecondKey)
				})
			})
		}
	}
}

func TestFirstStatementThatTimesOutWithoutMajorityLeavesNoLock(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		// The statement waits for holder, and gets the lock when that has committed.
		holder := s.BeginWithLocks(sim.FirstKey)
		s.RequireSuccess("put", holder.Put(s.NewContext(), sim.FirstKey, []byte("held")))
		cut := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.From < sim.FirstHostID && p.To < sim.FirstHostID })
		commit := s.Control.StartTask(func() error { return holder.Commit(s.NewContext()) })
		requireLockTimeout(s, sim.FirstKey, 2*time.Second)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		requireReleased(s, sim.FirstKey)
		s.RequireSuccess("commit", s.WaitForTask("the commit", commit))
	})
}

func TestStatementAfterRollbackTakesNoLock(t *testing.T) {
	t.Parallel()
	// Node 1 leads partition 1 again after each of these.
	events := map[string]func(*sim.Script){
		"same term": func(*sim.Script) {},
		"switches": func(s *sim.Script) {
			s.TransferLeader(1, 3)
			s.TransferLeader(1, 1)
		},
		"failover": func(s *sim.Script) {
			cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
				return p.InvolvesEndpoint(1) && p.From < sim.FirstHostID && p.To < sim.FirstHostID
			})
			s.SleepFor(2 * time.Second)
			s.Network.RemoveFilter(cut)
			s.TransferLeader(1, 1)
		},
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				delay := delayStatements(s)
				requireLockTimeout(s, sim.FirstKey, sim.StatementTimeout)
				s.SleepFor(3 * time.Second)
				event(s)
				s.Network.RemoveFilter(delay)
				s.SleepFor(100 * time.Millisecond)
				requireReleased(s, sim.FirstKey)
			})
		})
	}
}

func TestGatewayRollbackReleasesLocksOfUnansweredStatement(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{false, true} {
		t.Run(fmt.Sprint("statement arrives after the rollback: ", isLate), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				service := newGateway(s.Store)
				token := beginOnGateway(s, service, sim.FirstKey)
				delay := delayStatements(s)
				_, err := service.Execute(s.Control.NewTimeoutContext(sim.StatementTimeout), newLockRequest(token, sim.SecondKey))
				s.Require(err != nil, "Execute succeeded, expected a timeout")
				if !isLate {
					s.Network.RemoveFilter(delay)
					s.SleepFor(100 * time.Millisecond)
				}
				// The token does not name partition 2.
				rollBackOnGateway(s, service, token)
				s.Network.RemoveFilter(delay)
				s.SleepFor(100 * time.Millisecond)
				requireReleased(s, sim.FirstKey, sim.SecondKey)
			})
		})
	}
}

func TestGatewayRollbackOutlastsGateway(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		store := s.Control.ConnectClient(s.GetClientConfig())
		service := newGateway(store)
		token := beginOnGateway(s, service, sim.FirstKey, sim.SecondKey)
		s.DropFinishes()
		rollBackOnGateway(s, service, token)
		s.RequireSuccess("close", store.Close())
		requireReleased(s, sim.FirstKey, sim.SecondKey)
	})
}

func TestWaiterDoesNotAbortIdleGatewayTransaction(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		service := newGateway(s.Store)
		token := beginOnGateway(s, service, sim.FirstKey, sim.SecondKey)
		writer := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.SecondKey, []byte("free")) })
		s.SleepFor(5 * time.Second)
		s.Require(!writer.IsDone, "a put returned %v, expected it to wait for the open transaction", writer.Err)
		_, err := service.Commit(s.NewContext(), &gatewayapi.CommitRequest{Token: token})
		s.RequireSuccess("commit", err)
		s.RequireSuccess("put", s.WaitForTask("the put", writer))
	})
}

func TestDeposedLeaderDoesNotAcknowledgeRelease(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stale := s.Control.ConnectClient(s.GetClientConfig())
		s.RequireValue(stale, sim.FirstKey, "")
		s.RequireValue(stale, sim.SecondKey, "")
		s.GetMachine(1).Process.IsPaused = true
		s.PutValue(sim.FirstKey, "old")
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.SecondKey, nil)
		s.RequireSuccess("begin", err)
		_, token, err = s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutStatement(sim.FirstKey, "new"))
		s.RequireSuccess("write on the successor", err)

		peerMessages := s.ResumeDeposedLeader()
		// Neither a forwarded Finish nor a query of the home releases the lock.
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return message.GetCall() != nil
		})
		rollBackOnGateway(s, newGateway(stale), token)
		requireReleased(s, sim.FirstKey)
		s.Network.RemoveFilter(peerMessages)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
	})
}

func TestCopyDoesNotRestoreReleasedLocks(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCopyConfig(), func(s *sim.Script) {
		txn, commitAll := s.BeginWithLocks(sim.FirstKey), s.OpenCopiedTransactions()
		// The copy stops after its first chunks, which hold txn.
		isCopying := false
		stall := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			isCopying = isCopying || sim.GetEntryBytes(p) >= sim.CopiedValueBytes
			return isCopying && p.From == 3 && p.To == 1 && p.Class == env.ClassData
		})
		transfer := s.StartTransfer(1, 3)
		s.WaitForMetric("handoff_bytes")
		s.DropFinishes()
		txn.Rollback()
		// The client has its acknowledgement by then, and sends nothing more.
		s.SleepFor(sim.MaxRollbackDelay)
		s.Network.RemoveFilter(stall)
		s.RequireSuccess("transfer", s.WaitForTask("the transfer", transfer))
		requireReleased(s, sim.FirstKey)
		commitAll()
	})
}
