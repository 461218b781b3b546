package bench

import (
	"cmp"
	"fmt"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// Histograms holds the distributions behind a report's percentiles.
type Histograms struct {
	Latency          *workload.Histogram `json:"latency"`
	SwitchLatency    *workload.Histogram `json:"switch_latency"`
	SwitchPause      *workload.Histogram `json:"switch_pause"`
	SuccessorLatency *workload.Histogram `json:"successor_latency"`
}

// MergePaymentsReports combines the reports of shards that ran at the same time.
// The result has the settings of the first report and no time series. It is
// verified only if every report is.
func MergePaymentsReports(reports []PaymentsReport) (*PaymentsReport, error) {
	histograms := &Histograms{workload.NewHistogram(), workload.NewHistogram(), workload.NewHistogram(), workload.NewHistogram()}
	first := reports[0].Summary
	merged := &PaymentsReport{Histograms: histograms, SetupFigures: reports[0].SetupFigures, Summary: Summary{
		Benchmark: first.Benchmark, Settings: first.Settings, NodeCount: first.NodeCount, PartitionCount: first.PartitionCount,
		Verified: true,
	}}
	for index, report := range reports {
		source := report.Histograms
		if source == nil || source.Latency == nil || source.SwitchLatency == nil || source.SwitchPause == nil || source.SuccessorLatency == nil {
			return nil, fmt.Errorf("report %d has no histograms, expected the output of a run phase", index+1)
		}
		histograms.Latency.MergeSamples(source.Latency)
		histograms.SwitchLatency.MergeSamples(source.SwitchLatency)
		histograms.SwitchPause.MergeSamples(source.SwitchPause)
		histograms.SuccessorLatency.MergeSamples(source.SuccessorLatency)
		merged.addSummary(report.Summary)
		merged.addAbortFigures(report.AbortFigures)
		merged.addSetupFigures(report.SetupFigures)
		// Every shard measures the whole cluster.
		merged.ServerCPUSeconds = max(merged.ServerCPUSeconds, report.ServerCPUSeconds)
		merged.MemoryMegabytes = max(merged.MemoryMegabytes, report.MemoryMegabytes)
	}
	merged.Latency = histograms.Latency.GetSummary()
	merged.CommitMaxMilliseconds = merged.Latency.Max
	merged.SwitchFigures = summarizeSwitches(histograms.SwitchPause, histograms.SwitchLatency, histograms.SuccessorLatency, merged.ClientFigures)
	merged.SwitchAborts -= merged.FailoverAborts
	merged.computeEfficiency()
	return merged, nil
}

// addSummary adds everything but percentiles.
func (s *Summary) addSummary(other Summary) {
	s.Verified = s.Verified && other.Verified
	s.VerificationError = cmp.Or(s.VerificationError, other.VerificationError)
	s.FirstError = cmp.Or(s.FirstError, other.FirstError)
	s.AccountCount += other.AccountCount
	s.LedgerRowCount += other.LedgerRowCount
	s.Committed += other.Committed
	s.Failed += other.Failed
	s.Unknown += other.Unknown
	s.Shed += other.Shed
	s.Refused += other.Refused
	s.LateArrivals += other.LateArrivals
	s.ArrivalDelayMaxMilliseconds = max(s.ArrivalDelayMaxMilliseconds, other.ArrivalDelayMaxMilliseconds)
	s.SubmittedPerSecond = roundFigure(s.SubmittedPerSecond + other.SubmittedPerSecond)
	s.StealFigures = newStealFigures(max(s.StealPercent, other.StealPercent))
	s.PaymentsPerSecond = roundFigure(s.PaymentsPerSecond + other.PaymentsPerSecond)
	s.GoodputPerSecond = roundFigure(s.GoodputPerSecond + other.GoodputPerSecond)
	s.addClientFigures(other.ClientFigures)
}
