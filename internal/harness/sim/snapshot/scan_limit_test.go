package snapshot

import (
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func requireLimitedScan(s *sim.Script, limit uint64, expected ...string) {
	var actual []string
	for row, err := range s.Store.ScanWithLimit(s.NewContext(), nil, nil, limit) {
		s.RequireSuccess("scan", err)
		actual = append(actual, string(row.Key))
	}
	s.Require(slices.Equal(actual, expected), "a scan with limit %d yields %q, expected %q", limit, actual, expected)
}

func newScanScriptConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"m", "z"}
	return config
}

func TestLimitedScanInvolvesOnlyPartitionsUpToLastRow(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newScanScriptConfig(), func(s *sim.Script) {
		keys := []string{"a", "b", "x", "y", "z"}
		for _, key := range keys {
			s.PutValue([]byte(key), "value")
		}
		requireLimitedScan(s, 5, keys...)
		requireLimitedScan(s, 6, keys...)
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() == 3
		})
		for limit := 1; limit < len(keys); limit++ {
			requireLimitedScan(s, uint64(limit), keys[:limit]...)
		}
		s.Network.RemoveFilter(cut)
	})
}

func TestLimitedScanSeesOneInstantIfItsRowsAreDeleted(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newScanScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "value")
		s.PutValue(sim.SecondKey, "value")
		delay := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPin() != nil
		})
		s.Control.StartTask(func() error {
			s.SleepFor(sim.StatementTimeout)
			s.RequireSuccess("move a row", s.Store.Apply(s.NewContext(), client.Delete(sim.FirstKey), client.Put([]byte("z"), nil)))
			s.Network.RemoveFilter(delay)
			return nil
		})
		requireLimitedScan(s, 2, "x", "z")
	})
}
