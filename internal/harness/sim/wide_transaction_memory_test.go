package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestTransactionThatFillsLoopMemoryEnds(t *testing.T) {
	const bufferBytes, partitionCount, keyBytes = 104_000, 8, 4000
	// Each partition holds about 20 KB of locks, so the fifth fills the loop.
	lockPartitions := func(s *script, count int) error {
		return s.store.Run(s.newContext(), func(txn *client.Txn) error {
			for index := range 5 * count {
				if _, _, err := txn.Get(s.newContext(), fmt.Appendf(nil, "%d/%0*d", index/5, keyBytes, index)); err != nil {
					return err
				}
			}
			return txn.Put(s.newContext(), []byte("0"), []byte("1"))
		})
	}
	config := newScriptConfig()
	config.nodeCount, config.settings.BufferBytes, config.splitKeys = 1, bufferBytes, strings.Split("1234567", "")
	runScriptSeeds(t, config, 2, func(s *script) {
		s.requireMaxDuration("a transaction within the limit's margin", time.Second, func() { s.requireSuccess("run", lockPartitions(s, 6)) })
		err := lockPartitions(s, partitionCount)
		s.require(errors.Is(err, client.ErrNoCapacity) && strings.Contains(err.Error(), "104000 bytes"), "Run returned %v, expected ErrNoCapacity with the limit", err)
	})
}
