package commit

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSplitBeyondParticipantLimitAbortsRetryably(t *testing.T) {
	t.Parallel()
	config, keys := sim.NewScriptConfig(), [][]byte{sim.FirstKey, sim.SecondKey}
	for len(keys) < api.MaxParticipants {
		key := fmt.Sprintf("y%04d", len(keys))
		config.SplitKeys, keys = append(config.SplitKeys, key), append(keys, []byte(key))
	}
	config.NodeCount = 1
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		txn := s.LockKeys(keys...)
		s.CreateChild(sim.SplitKey)
		_, _, err := txn.GetForUpdate(s.NewContext(), []byte("b"))
		if err == nil {
			err = txn.Put(s.NewContext(), sim.FirstKey, []byte("new"))
		}
		if err == nil {
			err = txn.Commit(s.NewContext())
		}
		s.Require(client.IsRetryable(err), "the transaction returned %v, expected a retryable abort", err)
	})
}
