package verify

import (
	"log/slog"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/testbinary"
)

func TestMain(m *testing.M) { testbinary.Main(m) }

func TestRunVerifiesLocalClusterUnderFaults(t *testing.T) {
	result, err := Run(t.Context(), Options{
		Seed: 1, Duration: 10 * time.Second, WorkerCount: 8,
		Binary: testbinary.GetPath(t), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil || !result.Verified || len(result.FaultCounts) == 0 || result.GatewayCommittedCount == 0 {
		t.Errorf("Run = %+v, %v, expected a verified run with faults and commits through gateways", result, err)
	}
}

func TestRunRejectsInvalidOptions(t *testing.T) {
	for _, options := range []Options{{WorkerCount: 1}, {Duration: time.Second}, {Duration: time.Second, WorkerCount: maxWorkerCount + 1}} {
		if _, err := Run(t.Context(), options); err == nil {
			t.Errorf("Run(%+v) succeeded, expected an error", options)
		}
	}
}
