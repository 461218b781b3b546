package membership

import (
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestReadersOfSeveralPartitionsAreBoundedOnExhaustedDisks(t *testing.T) {
	t.Parallel()
	const maxCommitCount = 1 << 14
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.PutValue(sim.SecondKey, "2")
		s.SetDisksFull(true, false, 1, 2, 3)
		waitUntilWritesAreRefused(s)
		commitRead := func() error {
			return s.Store.Apply(s.NewContext(), client.RequireAbsent([]byte(string(sim.FirstKey)+"/absent")), client.RequirePresent(sim.SecondKey))
		}
		commitCount, err := 0, commitRead()
		for ; err == nil && commitCount <= maxCommitCount; err = commitRead() {
			commitCount++
		}
		requireDiskFull(s, "a reader beyond the budget", err)
		s.Require(commitCount >= maxCommitCount/2, "%d readers have committed, expected at least %d", commitCount, maxCommitCount/2)
		s.RequireValue(s.Store, sim.SecondKey, "2")

		// The range has no row on the first partition.
		deleter := s.Store.Begin()
		s.RequireSuccess("delete a range", deleter.DeleteRange(s.NewContext(), []byte(string(sim.FirstKey)+"/"), nil))
		s.RequireSuccess("commit the range delete", deleter.Commit(s.NewContext()))
		s.RequireValue(s.Store, sim.SecondKey, "")
	})
}
