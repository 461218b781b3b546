package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func newTransferOperations(amount int64) []client.Operation {
	return []client.Operation{client.Add(sim.FirstKey, -amount), client.Add(sim.SecondKey, amount)}
}

// prepareOnOnePartition sends a commit that reaches only partitionID, and cancels it.
func prepareOnOnePartition(s *sim.Script, partitionID uint64, token client.Token, operations []client.Operation) {
	loss := s.Network.AddFilter(false, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetCommit() != nil && request.PartitionId != partitionID
	})
	err := s.Store.CommitDetached(s.Control.NewTimeoutContext(200*time.Millisecond), token, operations...)
	s.Require(errors.As(err, new(*client.OutcomeUnknownError)), "the first commit returned %v, expected an unknown outcome", err)
	s.Network.RemoveFilter(loss)
}

func TestCommitsWithDifferentOperationsDoNotMix(t *testing.T) {
	t.Parallel()
	for _, partitionID := range []uint64{1, 2} {
		sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
			token := s.BeginAtFirstKey()
			prepareOnOnePartition(s, partitionID, token, newTransferOperations(30))
			s.TransferLeader(partitionID, 3)
			err := s.Store.CommitDetached(s.NewContext(), token, newTransferOperations(50)...)
			s.RequireValue(s.Store, sim.FirstKey, "")
			s.RequireValue(s.Store, sim.SecondKey, "")
			s.Require(client.IsRetryable(err), "the changed commit returned %v, expected an abort", err)

			token = s.BeginAtFirstKey()
			prepareOnOnePartition(s, partitionID, token, newTransferOperations(30))
			s.RequireSuccess("resend the identical commit", s.Store.CommitDetached(s.NewContext(), token, newTransferOperations(30)...))
			s.RequireValue(s.Store, sim.FirstKey, "-30")
			s.RequireValue(s.Store, sim.SecondKey, "30")
		})
	}
}

func TestChangedCommitOfCommittedTransactionIsRefused(t *testing.T) {
	t.Parallel()
	for operationCount, expectedCredit := range map[int]string{1: "", 2: "30"} {
		sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
			token, operations := s.BeginAtFirstKey(), newTransferOperations(30)[:operationCount]
			s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token, operations...))
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			for _, changed := range [][]client.Operation{newTransferOperations(50), newTransferOperations(50)[:1], nil} {
				err := s.Store.CommitDetached(s.NewContext(), token, changed...)
				s.Require(errors.Is(err, client.ErrCommitted), "the changed commit returned %v, expected %v", err, client.ErrCommitted)
			}
			s.RequireSuccess("resend the identical commit", s.Store.CommitDetached(s.NewContext(), token, operations...))
			s.RequireValue(s.Store, sim.FirstKey, "-30")
			s.RequireValue(s.Store, sim.SecondKey, expectedCredit)
		})
	}
}

func TestTokenOfBeginDoesNotRestartTransactionWithLostStatements(t *testing.T) {
	t.Parallel()
	newWrite := func(key []byte) *api.Statement {
		return &api.Statement{Mutations: []*api.Mutation{{Key: key, Value: []byte("30")}}}
	}
	for lossName, loseContext := range map[string]func(*sim.Script){
		"failover": func(s *sim.Script) { s.GetMachine(1).CrashProcess(sim.CrashKill) },
		"timeout":  func(s *sim.Script) { s.SleepFor(25 * time.Second) },
	} {
		for callName, reuseToken := range map[string]func(*sim.Script, client.Token) error{
			"commit": func(s *sim.Script, token client.Token) error {
				return s.Store.CommitDetached(s.NewContext(), token, client.Add(sim.SecondKey, 30))
			},
			"execute": func(s *sim.Script, token client.Token) error {
				_, _, err := s.Store.ExecuteDetached(s.NewContext(), token, newWrite(sim.SecondKey))
				return err
			},
		} {
			t.Run(callName+" after "+lossName, func(t *testing.T) {
				sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
					token, unusedToken := s.BeginAtFirstKey(), s.BeginAtFirstKey()
					_, _, err := s.Store.ExecuteDetached(s.NewContext(), token, newWrite(sim.FirstKey))
					s.RequireSuccess("execute", err)
					loseContext(s)
					err = reuseToken(s, token)
					expected := map[string]error{"failover": client.ErrContextLost, "timeout": client.ErrTimeout}[lossName]
					s.Require(errors.Is(err, expected), "the call returned %v, expected %v", err, expected)
					s.RequireValue(s.Store, sim.FirstKey, "")
					s.RequireValue(s.Store, sim.SecondKey, "")
					s.RequireSuccess("commit without statements", s.Store.CommitDetached(s.NewContext(), unusedToken, newTransferOperations(1)...))
				})
			})
		}
	}
}
