package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestRenewalOfParentKeepsTransactionOpenOnChildren(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 4, func(s *script) {
		key, txn := []byte("l"), s.store.Begin(client.WithoutRebuild())
		_, _, err := txn.GetForUpdate(s.newContext(), key)
		s.requireSuccess("lock a key", err)
		childRenewals := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetKeepAlive() != nil && request.PartitionId != 1
		})
		for _, splitKey := range []string{"b", "c"} {
			_, err := s.admin.SplitPartition(s.newContext(), []byte(splitKey))
			s.requireSuccess("split", err)
		}
		s.sleepFor(2 * api.IdleTimeout)
		s.network.removeFilter(childRenewals)
		s.requireSuccess("commit", txn.Commit(s.newContext(), client.Put(key, []byte("1"))))
	})
}
