package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestCommitsThatWaitForLockCountTowardMemoryLimit(t *testing.T) {
	t.Parallel()
	const commitCount, valueBytes, maxWaiterCount = 12, 16 << 10, 4
	config := sim.NewScriptConfig()
	config.Settings.BufferBytes = maxWaiterCount * valueBytes
	sim.RunScript(t, config, func(s *sim.Script) {
		holder := s.Store.Begin()
		_, _, err := holder.GetForUpdate(s.NewContext(), sim.FirstKey)
		s.RequireSuccess("lock the key", err)
		var commits []*sim.Future
		for index := range commitCount {
			commits = append(commits, s.Control.StartTask(func() error {
				return s.Store.Apply(s.NewContext(), client.Add(sim.FirstKey, 1), client.Put(fmt.Append(nil, "b", index), make([]byte, valueBytes)))
			}))
		}
		s.SleepFor(200 * time.Millisecond)
		transactions, err := s.Admin.ListTransactions(s.NewContext(), 0)
		s.RequireSuccess("list the transactions", err)
		s.Require(len(transactions) <= 1+maxWaiterCount, "%d transactions are open, expected at most %d", len(transactions), 1+maxWaiterCount)
		s.RequireSuccess("commit the holder", holder.Commit(s.NewContext()))
		for _, commit := range commits {
			s.RequireSuccess("apply", s.WaitForTask("the commit", commit))
		}
		s.RequireValue(s.Store, sim.FirstKey, fmt.Sprint(commitCount))
	})
}
