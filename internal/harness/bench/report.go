package bench

import (
	"context"
	"math"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const bytesPerMegabyte = 1e6

// Report is the result of a benchmark. It marshals to one JSON object.
type Report interface{ GetSummary() *Summary }

// Summary holds the figures that all benchmarks report. Its payment figures
// cover every payment of the benchmark, background payments included.
type Summary struct {
	// Benchmark and Settings are left for the caller to fill in.
	Benchmark      string         `json:"benchmark"`
	Settings       map[string]any `json:"settings"`
	NodeCount      int            `json:"node_count"`
	PartitionCount int            `json:"partition_count"`
	// RoundTrip is measured on a link with the delay of Options.RoundTrip.
	RoundTrip *workload.LatencySummary `json:"round_trip,omitempty"`
	LoadFigures
	StealFigures

	Verified          bool   `json:"verified"`
	VerificationError string `json:"verification_error,omitempty"`
	workload.Audit

	PaymentFigures
	CommitMaxMilliseconds float64 `json:"commit_max_ms"`
	ClientFigures
}

// ClientFigures holds the counters of the measured clients.
type ClientFigures struct {
	// Aborts counts aborted attempts by cause, before any retry.
	Aborts         map[string]uint64 `json:"aborts"`
	ConflictAborts uint64            `json:"conflict_aborts"`
	Rebuilds       uint64            `json:"rebuilds"`
	Redirects      uint64            `json:"redirects"`
	Overloads      uint64            `json:"overloads"`
}

func (f *ClientFigures) addClientFigures(other ClientFigures) {
	if f.Aborts == nil {
		f.Aborts = map[string]uint64{}
	}
	for cause, count := range other.Aborts {
		f.Aborts[cause] += count
	}
	f.ConflictAborts = f.Aborts["conflict"]
	f.Rebuilds += other.Rebuilds
	f.Redirects += other.Redirects
	f.Overloads += other.Overloads
}

func (f *ClientFigures) subtractClientFigures(earlier ClientFigures) {
	for cause, count := range earlier.Aborts {
		if f.Aborts[cause] -= count; f.Aborts[cause] == 0 {
			delete(f.Aborts, cause)
		}
	}
	f.ConflictAborts -= earlier.ConflictAborts
	f.Rebuilds -= earlier.Rebuilds
	f.Redirects -= earlier.Redirects
	f.Overloads -= earlier.Overloads
}

// GetSummary implements Report.
func (s *Summary) GetSummary() *Summary { return s }

// recordVerification adds the result of one check. Verified stays false once a
// check has failed.
func (s *Summary) recordVerification(err error) {
	if err != nil && s.VerificationError == "" {
		s.VerificationError = err.Error()
	}
	s.Verified = s.VerificationError == ""
}

// SwitchFigures describes a benchmark's planned switches.
type SwitchFigures struct {
	SwitchCount          int64   `json:"switch_count"`
	SwitchAborts         uint64  `json:"switch_aborts"`
	PauseP50Milliseconds float64 `json:"switch_pause_p50_ms"`
	PauseP99Milliseconds float64 `json:"switch_pause_p99_ms"`
	PauseMaxMilliseconds float64 `json:"switch_pause_max_ms"`
	// SwitchLatency covers the payments that touched a switching partition.
	SwitchLatency workload.LatencySummary `json:"switch_latency"`
	// SuccessorLatency covers those that arrived just after a switch.
	SuccessorLatency workload.LatencySummary `json:"successor_latency"`
}

// startMeasurement discards the time spent on setup. No payment may be running.
func (h *Harness) startMeasurement() {
	h.payments, h.startCPUTimes = newRecorder(), readCPUTimes()
	if h.roundTrip > 0 {
		h.roundTrips.Store(workload.NewHistogram())
	}
}

// finishMeasurement returns the figures since startMeasurement, not yet verified.
func (h *Harness) finishMeasurement() (Summary, SwitchFigures) {
	summary := Summary{NodeCount: len(h.nodeIDs), PartitionCount: len(h.partitions), LoadFigures: h.load, PaymentFigures: h.payments.getFigures()}
	summary.CommitMaxMilliseconds = summary.Latency.Max
	if h.roundTrip > 0 {
		summary.RoundTrip = new(h.roundTrips.Load().GetSummary())
	}
	summary.StealFigures, summary.ClientFigures = readCPUTimes().getStealSince(h.startCPUTimes), h.sumClientFigures()
	summary.subtractClientFigures(h.capacityFigures)
	return summary, summarizeSwitches(h.switches.pauses, h.switches.paymentLatency, h.switches.successorLatency, summary.ClientFigures)
}

func summarizeSwitches(pauses, paymentLatency, successorLatency *workload.Histogram, clients ClientFigures) SwitchFigures {
	// The client counts a failed condition under no cause.
	var abortCount uint64
	for _, count := range clients.Aborts {
		abortCount += count
	}
	pause := pauses.GetSummary()
	return SwitchFigures{
		SwitchCount:          pause.Count,
		SwitchAborts:         abortCount - clients.ConflictAborts,
		PauseP50Milliseconds: pause.P50,
		PauseP99Milliseconds: pause.P99,
		PauseMaxMilliseconds: pause.Max,
		SwitchLatency:        paymentLatency.GetSummary(),
		SuccessorLatency:     successorLatency.GetSummary(),
	}
}

// verifyDataSets checks every data set that loadDataSet created.
func (h *Harness) verifyDataSets(ctx context.Context, summary *Summary) {
	h.logProgress("verifying balances and ledger")
	for _, data := range h.dataSets {
		h.verifyReceipts(ctx, summary, data, workload.AllPartitions, data.listReceipts())
	}
}

func (h *Harness) verifyReceipts(ctx context.Context, summary *Summary, data *dataSet, shard workload.Shard, receipts []workload.Receipt) {
	audit, err := workload.Verify(ctx, NewStore(h.maintenanceClient), data.layout, shard, receipts)
	summary.AccountCount += audit.AccountCount
	summary.LedgerRowCount += audit.LedgerRowCount
	summary.recordVerification(err)
}

// roundFigure keeps three decimal places.
func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }

func convertToMilliseconds(duration time.Duration) float64 {
	return roundFigure(duration.Seconds() * 1000)
}

func convertToMegabytes(byteCount uint64) float64 {
	return roundFigure(float64(byteCount) / bytesPerMegabyte)
}
