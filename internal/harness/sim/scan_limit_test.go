package sim

import (
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func (s *script) requireLimitedScan(limit uint64, expected ...string) {
	var actual []string
	for row, err := range s.store.ScanWithLimit(s.newContext(), nil, nil, limit) {
		s.requireSuccess("scan", err)
		actual = append(actual, string(row.Key))
	}
	s.require(slices.Equal(actual, expected), "a scan with limit %d yields %q, expected %q", limit, actual, expected)
}

func newScanScriptConfig() clusterConfig {
	config := newScriptConfig()
	config.splitKeys = []string{"m", "z"}
	return config
}

func TestLimitedScanInvolvesOnlyPartitionsUpToLastRow(t *testing.T) {
	runScript(t, newScanScriptConfig(), func(s *script) {
		keys := []string{"a", "b", "x", "y", "z"}
		for _, key := range keys {
			s.putValue([]byte(key), "value")
		}
		s.requireLimitedScan(5, keys...)
		s.requireLimitedScan(6, keys...)
		cut := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() == 3
		})
		for limit := 1; limit < len(keys); limit++ {
			s.requireLimitedScan(uint64(limit), keys[:limit]...)
		}
		s.network.removeFilter(cut)
	})
}

func TestLimitedScanSeesOneInstantIfItsRowsAreDeleted(t *testing.T) {
	runScript(t, newScanScriptConfig(), func(s *script) {
		s.putValue(firstKey, "value")
		s.putValue(secondKey, "value")
		delay := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPin() != nil
		})
		s.control.startTask(func() error {
			s.sleepFor(statementTimeout)
			s.requireSuccess("move a row", s.store.Apply(s.newContext(), client.Delete(firstKey), client.Put([]byte("z"), nil)))
			s.network.removeFilter(delay)
			return nil
		})
		s.requireLimitedScan(2, "x", "z")
	})
}
