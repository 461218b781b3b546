package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestCommitsWithDifferentTokensDoNotMix(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		firstToken := s.BeginAtFirstKey()
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), firstToken, &api.Statement{Mutations: []*api.Mutation{{Key: sim.SecondKey, Value: []byte("-30")}}})
		s.RequireSuccess("write the debit", err)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.RequireValue(s.Store, sim.SecondKey, "")
		operations := []client.Operation{client.Add(sim.FirstKey, 30), client.Put([]byte("y"), nil)}
		queries := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetStatus().GetSettle()
		})
		err = s.Store.CommitDetached(s.Control.NewTimeoutContext(100*time.Millisecond), firstToken, operations...)
		s.Require(err != nil, "the commit with the first token succeeded, expected an error")
		s.Network.RemoveFilter(queries)
		err = s.Store.CommitDetached(s.NewContext(), token, operations...)
		s.Require(client.IsRetryable(err), "the commit without the lost debit returned %v, expected an abort", err)
		s.RequireValue(s.Store, sim.FirstKey, "")
	})
}

// No partition receives both statements.
func TestGatewayRefusesChangedUnansweredStatement(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		firstToken := s.BeginAtFirstKey()
		// The home would otherwise learn of the first statement.
		homeRequests := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() == 1
		})
		_, _, err := s.Store.ExecuteDetached(s.Control.NewTimeoutContext(100*time.Millisecond), firstToken, sim.NewPutsStatement("debit", sim.SecondKey))
		s.Require(err != nil, "the first statement succeeded, expected a timeout")
		s.Network.RemoveFilter(homeRequests)
		s.Require(s.CheckNoTransactions(s.LocatePartition(2)) != nil, "partition 2 has no transaction, expected that of the first statement")
		_, _, err = s.Store.ExecuteDetached(s.NewContext(), firstToken, sim.NewPutsStatement("credit", sim.FirstKey))
		s.Require(errors.As(err, new(*client.InvalidError)), "the changed statement returned %v, expected a refusal", err)
		err = s.Store.CommitDetached(s.NewContext(), firstToken, client.Put(sim.FirstKey, []byte("credit")))
		s.Require(err != nil, "the commit succeeded, expected an error")
		s.RequireValue(s.Store, sim.FirstKey, "")
		s.RequireValue(s.Store, sim.SecondKey, "")
	})
}
