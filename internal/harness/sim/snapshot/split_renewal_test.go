package snapshot

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestRenewalOfParentKeepsTransactionOpenOnChildren(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 4, func(s *sim.Script) {
		key, txn := []byte("l"), s.Store.Begin(client.WithoutRebuild())
		_, _, err := txn.GetForUpdate(s.NewContext(), key)
		s.RequireSuccess("lock a key", err)
		for _, splitKey := range []string{"b", "c"} {
			_, err := s.Admin.SplitPartition(s.NewContext(), []byte(splitKey))
			s.RequireSuccess("split", err)
		}
		s.SleepFor(2 * api.IdleTimeout)
		s.RequireSuccess("commit", txn.Commit(s.NewContext(), client.Put(key, []byte("1"))))
	})
}
