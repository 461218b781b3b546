package sim

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestSplitBeyondParticipantLimitAbortsRetryably(t *testing.T) {
	config, keys := newScriptConfig(), [][]byte{firstKey, secondKey}
	for len(keys) < api.MaxParticipants {
		key := fmt.Sprintf("y%04d", len(keys))
		config.splitKeys, keys = append(config.splitKeys, key), append(keys, []byte(key))
	}
	config.nodeCount = 1
	runScriptSeeds(t, config, 1, func(s *script) {
		txn := s.lockKeys(keys...)
		s.createChild(splitKey)
		_, _, err := txn.GetForUpdate(s.newContext(), []byte("b"))
		if err == nil {
			err = txn.Put(s.newContext(), firstKey, []byte("new"))
		}
		if err == nil {
			err = txn.Commit(s.newContext())
		}
		s.require(client.IsRetryable(err), "the transaction returned %v, expected a retryable abort", err)
	})
}
