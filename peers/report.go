package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const (
	notApplicable = "not applicable"
	notMeasured   = "not measured"
)

type report struct {
	Settings settings       `json:"settings"`
	Systems  []systemResult `json:"systems"`
}

type systemResult struct {
	Name    string             `json:"name"`
	Version string             `json:"version"`
	Sweep   []saturationResult `json:"sweep"`
	// Events is nil for a system that does not elect its leader.
	Events *eventResults `json:"events"`
	// FailedCount is the number of payments that timed out, in all phases.
	FailedCount int64 `json:"failed"`
	IsVerified  bool  `json:"verified"`
	workload.Audit
	Error string `json:"error,omitempty"`
}

// printTable prints one row per system, with its most efficient concurrency.
func (r report) printTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "system\tclients\tper core-s\tpayments/s\tp99 ms\tcores\tcontrol gap ms\tswitch pause ms\topen aborted\tkill gap ms\tfailed\tverified")
	for _, result := range r.Systems {
		fmt.Fprintln(table, strings.Join(result.formatCells(), "\t"))
	}
	for _, result := range r.Systems {
		if events := result.Events; events != nil && events.CatchUpError != "" {
			fmt.Fprintf(table, "%s did not recover from kill %d: %s\n", result.Name, len(events.KillGaps), events.CatchUpError)
		}
	}
	return table.Flush()
}

func (r systemResult) formatCells() []string {
	if !r.IsVerified {
		return []string{r.Name, "-", "-", "-", "-", "-", "-", "-", "-", "-", "-", "NO"}
	}
	best := slices.MaxFunc(r.Sweep, func(a, b saturationResult) int {
		return cmp.Compare(a.PaymentsPerCoreSecond, b.PaymentsPerCoreSecond)
	})
	control, pauses, aborted, gaps := notApplicable, notApplicable, notApplicable, notApplicable
	if events := r.Events; events != nil {
		control, pauses, gaps = fmt.Sprintf("%.1f", events.ControlGap), formatDistribution(events.SwitchPauses), formatDistribution(events.KillGaps)
		if events.OpenCount > 0 {
			aborted = fmt.Sprintf("%d of %d", events.AbortedCount, events.OpenCount)
		} else if len(events.SwitchPauses) == 0 {
			aborted = notMeasured
		}
	}
	return []string{
		r.Name, strconv.Itoa(best.Concurrency), fmt.Sprintf("%.0f", best.PaymentsPerCoreSecond), fmt.Sprintf("%.0f", best.PaymentsPerSecond),
		fmt.Sprintf("%.1f", best.Latency.P99), fmt.Sprintf("%.1f", best.ServerCores),
		control, pauses, aborted, gaps, strconv.FormatInt(r.FailedCount, 10), "yes",
	}
}

// formatDistribution returns "MEDIAN (max MAXIMUM)".
func formatDistribution(values []float64) string {
	if len(values) == 0 {
		return notMeasured
	}
	sorted := slices.Sorted(slices.Values(values))
	median := (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
	return fmt.Sprintf("%.1f (max %.1f)", median, sorted[len(sorted)-1])
}
