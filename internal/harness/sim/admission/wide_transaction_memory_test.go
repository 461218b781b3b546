package admission

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestTransactionThatFillsLoopMemoryEnds(t *testing.T) {
	t.Parallel()
	const bufferBytes, partitionCount, keyBytes = 104_000, 8, 4000
	// Each partition holds about 20 KB of locks, so the fifth fills the loop.
	lockPartitions := func(s *sim.Script, count int) error {
		return s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
			for index := range 5 * count {
				if _, _, err := txn.Get(s.NewContext(), fmt.Appendf(nil, "%d/%0*d", index/5, keyBytes, index)); err != nil {
					return err
				}
			}
			return txn.Put(s.NewContext(), []byte("0"), []byte("1"))
		})
	}
	config := sim.NewScriptConfig()
	config.NodeCount, config.Settings.BufferBytes, config.SplitKeys = 1, bufferBytes, strings.Split("1234567", "")
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		s.RequireMaxDuration("a transaction within the limit's margin", time.Second, func() { s.RequireSuccess("run", lockPartitions(s, 6)) })
		err := lockPartitions(s, partitionCount)
		s.Require(errors.Is(err, client.ErrNoCapacity) && strings.Contains(err.Error(), "104000 bytes"), "Run returned %v, expected ErrNoCapacity with the limit", err)
	})
}
