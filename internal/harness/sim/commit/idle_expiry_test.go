package commit

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func dropRenewals(s *sim.Script) *sim.Filter {
	return s.Network.AddFilter(false, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetRenewLease() != nil
	})
}

func countTransactions(s *sim.Script) int {
	transactions, err := s.Admin.ListTransactions(s.NewContext(), 10)
	s.RequireSuccess("list the transactions", err)
	return len(transactions)
}

func TestExpiryPrecedesCommitOfItsWaiter(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 5, func(s *sim.Script) {
		txn := s.LockKeys(sim.SecondKey)
		renewals := dropRenewals(s)
		s.SleepFor(api.LeaseTimeout)
		// The waiter changes no row, so the holder's reads stay valid.
		waiter := s.LockKeys(sim.SecondKey)
		s.RequireSuccess("commit the waiter", waiter.Commit(s.NewContext(), client.Put([]byte("z"), nil)))
		failOverSecondPartition(s)
		s.Network.RemoveFilter(renewals)
		err := txn.Commit(s.NewContext(), client.Put(sim.SecondKey, []byte("written")))
		s.Require(errors.Is(err, client.ErrTimeout), "Commit returned %v, expected a timeout", err)
	})
}

func TestMassExpirySurvivesFailover(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		const transactionCount = 600
		var txns []*client.Txn
		for index := range transactionCount {
			txn := s.Store.Begin(client.WithTimeout(time.Minute))
			_, err := txn.GetManyForUpdate(s.NewContext(), fmt.Appendf(nil, "x%d", index))
			s.RequireSuccess("lock a key", err)
			txns = append(txns, txn)
		}
		renewals := dropRenewals(s)
		for deadline := s.Now + 2*api.IdleTimeout; countTransactions(s) > 0; s.SleepFor(10 * time.Millisecond) {
			s.Require(s.Now < deadline, "%d transactions are open, expected none", countTransactions(s))
		}
		failOverSecondPartition(s)
		s.Network.RemoveFilter(renewals)
		for index, txn := range txns {
			err := txn.Commit(s.NewContext(), client.Put(fmt.Appendf(nil, "x%d", index), nil))
			s.Require(errors.Is(err, client.ErrTimeout), "Commit %d returned %v, expected a timeout", index, err)
		}
	})
}
