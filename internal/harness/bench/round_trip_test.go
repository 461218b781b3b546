package bench_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
)

// runForReport runs a small benchmark that must end with verified data.
func runForReport[Report any](t *testing.T, arguments string) (report Report) {
	t.Helper()
	output := mustRunCommand(t, "bench "+arguments+" --partitions 4 --accounts 1000")
	checkReport(t, output, nil, "")
	require.NoError(t, json.Unmarshal(output, &report))
	return report
}

func TestRoundTripDelaysClientAndPeerLinks(t *testing.T) {
	report := runForReport[bench.PaymentsReport](t, "payments --round-trip 20ms --tls --rate 50 --duration 1s --uniform-payees")
	require.GreaterOrEqual(t, report.RoundTrip.P50, 19.0)
	// A payment takes two round trips of its client and one of replication.
	require.GreaterOrEqual(t, report.Latency.P50, 57.0)
}
