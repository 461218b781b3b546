package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// delayRequestsToHome lets partition 2 answer a transaction's next requests before its home, partition 1.
func delayRequestsToHome(s *sim.Script) {
	delay := s.Network.AddFilter(true, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetPartitionId() == 1
	})
	s.Schedule(200*time.Millisecond, func() { s.Network.RemoveFilter(delay) })
}

func failOverSecondPartition(s *sim.Script) {
	s.GetMachine(2).CrashProcess(sim.CrashKill)
	s.RequireWritable([]byte("y"))
}

func TestDetachedCallReportsFailoverOnlyIfThatEndedIt(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name       string
		prepare    func(*sim.Script, client.TransactionID)
		isFailover bool
	}{
		{"failover", func(s *sim.Script, _ client.TransactionID) { failOverSecondPartition(s) }, true},
		{"failover and a slow home", func(s *sim.Script, _ client.TransactionID) {
			failOverSecondPartition(s)
			delayRequestsToHome(s)
		}, true},
		{"status query and failover", func(s *sim.Script, id client.TransactionID) {
			s.RequireStatus(id, client.StatusAborted)
			failOverSecondPartition(s)
			delayRequestsToHome(s)
		}, false},
		{"timeout and failover", func(s *sim.Script, _ client.TransactionID) {
			s.SleepFor(11 * time.Second)
			failOverSecondPartition(s)
			delayRequestsToHome(s)
		}, false},
		{"forgotten timeout", func(s *sim.Script, _ client.TransactionID) { s.SleepFor(30 * time.Second) }, false},
	}
	calls := map[string]func(*sim.Script, client.Token) error{
		"commit": func(s *sim.Script, token client.Token) error { return s.Store.CommitDetached(s.NewContext(), token) },
		"execute": func(s *sim.Script, token client.Token) error {
			_, _, err := s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutStatement(sim.SecondKey, "again"))
			return err
		},
	}
	for _, testCase := range testCases {
		for callName, call := range calls {
			t.Run(callName+" after "+testCase.name, func(t *testing.T) {
				sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
					id, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil, client.WithTimeout(10*time.Second))
					s.RequireSuccess("begin", err)
					_, token, err = s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutsStatement("written", sim.FirstKey, sim.SecondKey))
					s.RequireSuccess("execute", err)
					testCase.prepare(s, id)
					// A caller whose answer is lost resends the call.
					for range 2 {
						err = call(s, token)
						s.Require(errors.Is(err, client.ErrContextLost) == testCase.isFailover, "the call returned %v, expected failover = %t", err, testCase.isFailover)
						s.Require(client.IsRetryable(err), "the call returned %v, expected an abort", err)
					}
				})
			})
		}
	}
}

func TestRebuildCommitsNoTransactionThatHasEnded(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*sim.Script, *client.Txn){
		"status query": func(s *sim.Script, txn *client.Txn) { s.RequireStatus(txn.ID(), client.StatusAborted) },
		"timeout":      func(s *sim.Script, _ *client.Txn) { s.SleepFor(30 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
				txn := s.Store.Begin(client.WithTimeout(10 * time.Second))
				_, err := txn.GetManyForUpdate(s.NewContext(), sim.FirstKey, sim.SecondKey)
				s.RequireSuccess("lock the keys", err)
				end(s, txn)
				failOverSecondPartition(s)
				delayRequestsToHome(s)
				err = txn.Commit(s.NewContext(), client.Put(sim.SecondKey, []byte("written")))
				s.Require(client.IsRetryable(err), "Commit returned %v, expected an abort", err)
				s.RequireValue(s.Store, sim.SecondKey, "")
			})
		})
	}
}

func TestIdleExpiredTransactionStaysAbortedAfterFailover(t *testing.T) {
	t.Parallel()
	for name, expire := range map[string]func(*sim.Script){
		"idle timeout": func(s *sim.Script) { s.SleepFor(2 * api.IdleTimeout) },
		"waiter": func(s *sim.Script) {
			s.SleepFor(api.LeaseTimeout)
			s.LockKeys(sim.SecondKey).Rollback()
			s.SleepFor(api.LeaseTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
				txn := s.LockKeys(sim.SecondKey)
				renewals := s.Network.AddFilter(false, func(p *sim.Packet) bool {
					request, _ := p.Message.(*api.Request)
					return request.GetRenewLease() != nil
				})
				expire(s)
				s.Require(s.CountContexts() == 0, "the transaction is open, expected it to have expired")
				s.Network.RemoveFilter(renewals)
				failOverSecondPartition(s)
				err := txn.Commit(s.NewContext(), client.Put(sim.SecondKey, []byte("written")))
				s.Require(errors.Is(err, client.ErrTimeout), "Commit returned %v, expected a timeout", err)
				s.RequireValue(s.Store, sim.SecondKey, "")
			})
		})
	}
}

func TestTokenReuseCheckCannotBeSkipped(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.SecondKey, nil, client.WithoutTokenReuseCheck())
		s.RequireSuccess("begin", err)
		_, _, err = s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutStatement(sim.SecondKey, "debit"))
		s.RequireSuccess("execute", err)
		failOverSecondPartition(s)
		err = s.Store.CommitDetached(s.NewContext(), token, client.Put([]byte("z"), []byte("credit")))
		s.Require(errors.Is(err, client.ErrContextLost), "Commit returned %v, expected a lost context", err)
		s.RequireValue(s.Store, []byte("z"), "")
	})
}
