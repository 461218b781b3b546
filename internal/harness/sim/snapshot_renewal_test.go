package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestRenewedSnapshotOutlastsOutageOfOnePartition(t *testing.T) {
	const timeout = 10 * time.Second
	runDisjointScript(t, func(s *script) {
		s.putValue(firstKey, "old")
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
		s.requireSuccess("open a snapshot", err)
		s.putValue(firstKey, "new")
		s.getMachine(5).crashProcess(crashKill)
		s.getMachine(6).crashProcess(crashKill)
		s.sleepFor(3 * timeout)
		s.getMachine(5).startProcess()
		s.getMachine(6).startProcess()
		s.sleepFor(timeout)
		s.requireValue(snapshot, firstKey, "old")
		s.requireValue(snapshot, secondKey, "")
		snapshot.Close()
	})
}

func TestRenewedScanOutlastsSlowReader(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.commitPair(firstKey, secondKey, "old")
		config := s.getClientConfig()
		config.TransactionTimeout, config.RenewSnapshots = 5*time.Second, true
		rowCount := 0
		for row, err := range s.control.connectClient(config).Scan(s.control.newTimeoutContext(time.Minute), nil, nil) {
			s.require(err == nil && string(row.Value) == "old", "the scan returned %q, %v, expected the old value", row.Value, err)
			s.putValue(secondKey, "new")
			s.sleepFor(3 * config.TransactionTimeout)
			rowCount++
		}
		s.require(rowCount == 2, "the scan returned %d rows, expected 2", rowCount)
	})
}
