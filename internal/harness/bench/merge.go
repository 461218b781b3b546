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
// The result has the settings of the first report. It is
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
		merged.Series = addSeries(merged.Series, report.Series)
		merged.addAbortFigures(report.AbortFigures)
		merged.addSetupFigures(report.SetupFigures)
		// Every shard measures the whole cluster.
		merged.ServerCPUSeconds = max(merged.ServerCPUSeconds, report.ServerCPUSeconds)
		merged.StatusError = cmp.Or(merged.StatusError, report.StatusError)
		merged.MemoryMegabytes = max(merged.MemoryMegabytes, report.MemoryMegabytes)
	}
	for index := range merged.Series {
		point := &merged.Series[index]
		point.Latency, point.Histogram = point.Histogram.GetSummary(), nil
	}
	merged.Latency = histograms.Latency.GetSummary()
	merged.CommitMaxMilliseconds = merged.Latency.Max
	merged.SwitchFigures = summarizeSwitches(histograms.SwitchPause, histograms.SwitchLatency, histograms.SuccessorLatency, merged.ClientFigures)
	merged.SwitchAborts -= merged.FailoverAborts
	merged.computeEfficiency()
	return merged, nil
}

// addSeries adds the points of one shard to those with the same index, except for their percentiles.
func addSeries(merged, series []Interval) []Interval {
	for index, point := range series {
		// The report of a sole shard has no histograms in its series.
		if point.Histogram == nil {
			break
		}
		if index == len(merged) {
			merged = append(merged, Interval{ElapsedSeconds: point.ElapsedSeconds, Histogram: workload.NewHistogram()})
		}
		sum := &merged[index]
		sum.addPaymentFigures(point.PaymentFigures)
		sum.Histogram.MergeSamples(point.Histogram)
		sum.Steps = addStepSums(sum.Steps, point.Steps)
		sum.SwitchCount += point.SwitchCount
		sum.ServerCores = max(sum.ServerCores, point.ServerCores)
		sum.MemoryMegabytes = max(sum.MemoryMegabytes, point.MemoryMegabytes)
		sum.ReplicaMegabytes = max(sum.ReplicaMegabytes, point.ReplicaMegabytes)
		sum.DirectoryMegabytes = max(sum.DirectoryMegabytes, point.DirectoryMegabytes)
		sum.StatusError = cmp.Or(sum.StatusError, point.StatusError)
	}
	return merged
}

// addSummary adds everything but percentiles.
func (s *Summary) addSummary(other Summary) {
	s.Verified = s.Verified && other.Verified
	s.VerificationError = cmp.Or(s.VerificationError, other.VerificationError)
	s.AccountCount += other.AccountCount
	s.LedgerRowCount += other.LedgerRowCount
	s.StealFigures = newStealFigures(max(s.StealPercent, other.StealPercent))
	s.addPaymentFigures(other.PaymentFigures)
	s.addClientFigures(other.ClientFigures)
}

// addPaymentFigures adds everything but percentiles.
func (f *PaymentFigures) addPaymentFigures(other PaymentFigures) {
	f.FirstError = cmp.Or(f.FirstError, other.FirstError)
	f.Committed += other.Committed
	f.Failed += other.Failed
	f.Unknown += other.Unknown
	f.Shed += other.Shed
	f.Refused += other.Refused
	f.LateArrivals += other.LateArrivals
	f.ArrivalDelayMaxMilliseconds = max(f.ArrivalDelayMaxMilliseconds, other.ArrivalDelayMaxMilliseconds)
	f.SubmittedPerSecond = roundFigure(f.SubmittedPerSecond + other.SubmittedPerSecond)
	f.PaymentsPerSecond = roundFigure(f.PaymentsPerSecond + other.PaymentsPerSecond)
	f.GoodputPerSecond = roundFigure(f.GoodputPerSecond + other.GoodputPerSecond)
}
