package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSpillWaitsForPreviousBulkEntry(t *testing.T) {
	t.Parallel()
	const transactionCount = 3
	config := sim.NewScriptConfig()
	config.Settings.SpillBytes = 100
	sim.RunScript(t, config, func(s *sim.Script) {
		cut := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.From == 1 && p.Class == env.ClassData && sim.GetEntryBytes(p) > 0 })
		var flushes []*sim.Future
		for index := range transactionCount {
			txn := s.Store.Begin()
			s.RequireSuccess("put", txn.Put(s.NewContext(), fmt.Appendf(nil, "a%d", index), make([]byte, 2*config.Settings.SpillBytes)))
			flushes = append(flushes, s.Control.StartTask(func() error {
				defer txn.Rollback()
				return txn.Flush(s.NewContext())
			}))
		}
		s.WaitForMetric("spills")
		s.SleepFor(100 * time.Millisecond)
		actual := s.GetMachine(1).Process.Node.GetMetrics().Snapshot()["spills"]
		s.Require(actual == 1, "node 1 proposed %d spills without a quorum, expected 1", actual)
		s.Network.RemoveFilter(cut)
		for _, flush := range flushes {
			s.RequireSuccess("flush", s.WaitForTask("the flush", flush))
		}
	})
}
