package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestCommitsThatWaitForLockCountTowardMemoryLimit(t *testing.T) {
	const commitCount, valueBytes, maxWaiterCount = 12, 16 << 10, 4
	config := newScriptConfig()
	config.settings.BufferBytes = maxWaiterCount * valueBytes
	runScript(t, config, func(s *script) {
		holder := s.store.Begin()
		_, _, err := holder.GetForUpdate(s.newContext(), firstKey)
		s.requireSuccess("lock the key", err)
		var commits []*future
		for index := range commitCount {
			commits = append(commits, s.control.startTask(func() error {
				return s.store.Apply(s.newContext(), client.Add(firstKey, 1), client.Put(fmt.Append(nil, "b", index), make([]byte, valueBytes)))
			}))
		}
		s.sleepFor(200 * time.Millisecond)
		transactions, err := s.admin.ListTransactions(s.newContext(), 0)
		s.requireSuccess("list the transactions", err)
		s.require(len(transactions) <= 1+maxWaiterCount, "%d transactions are open, expected at most %d", len(transactions), 1+maxWaiterCount)
		s.requireSuccess("commit the holder", holder.Commit(s.newContext()))
		for _, commit := range commits {
			s.requireSuccess("apply", s.waitForTask("the commit", commit))
		}
		s.requireValue(s.store, firstKey, fmt.Sprint(commitCount))
	})
}
