package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

func TestSpillWaitsForPreviousBulkEntry(t *testing.T) {
	const transactionCount = 3
	config := newScriptConfig()
	config.settings.SpillBytes = 100
	runScript(t, config, func(s *script) {
		cut := s.network.addFilter(true, func(p *packet) bool { return p.from == 1 && p.class == env.ClassData && getEntryBytes(p) > 0 })
		var flushes []*future
		for index := range transactionCount {
			txn := s.store.Begin()
			s.requireSuccess("put", txn.Put(s.newContext(), fmt.Appendf(nil, "a%d", index), make([]byte, 2*config.settings.SpillBytes)))
			flushes = append(flushes, s.control.startTask(func() error {
				defer txn.Rollback()
				return txn.Flush(s.newContext())
			}))
		}
		s.waitForMetric("spills")
		s.sleepFor(100 * time.Millisecond)
		actual := s.getMachine(1).process.node.GetMetrics().Snapshot()["spills"]
		s.require(actual == 1, "node 1 proposed %d spills without a quorum, expected 1", actual)
		s.network.removeFilter(cut)
		for _, flush := range flushes {
			s.requireSuccess("flush", s.waitForTask("the flush", flush))
		}
	})
}
