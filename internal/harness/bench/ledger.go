package bench

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// readEntryCount is the length of an account statement.
	readEntryCount = 20
	// entriesPerCommit keeps a commit of the load below the size at which it spills.
	entriesPerCommit = 1000
	// rangeDeleteTimeout replaces the default of 5 minutes.
	rangeDeleteTimeout = time.Hour
)

// LedgerOptions configures RunLedger.
type LedgerOptions struct {
	BackgroundOptions
	// EntryCount is the size of the range of which each end is read ReadCount times.
	EntryCount, ReadCount int
	DeletedRowCount       int
	// CleanupDuration is how long payments are observed after the commit of the delete.
	ControlDuration, CleanupDuration time.Duration
}

// LedgerReport is the result of RunLedger.
type LedgerReport struct {
	Summary
	FirstEntries  workload.LatencySummary `json:"first_entries"`
	LatestEntries workload.LatencySummary `json:"latest_entries"`
	Control       *Phase                  `json:"control"`
	Delete        *Phase                  `json:"delete"`
	Cleanup       *Phase                  `json:"cleanup"`
}

// entryRange is a key range of consecutively numbered rows.
type entryRange struct {
	client     *client.Client
	start, end []byte
	entryCount int
}

// RunLedger reads both ends of an account's entries. It then deletes a large range in one
// transaction, on a partition that also serves payments.
func RunLedger(ctx context.Context, h *Harness, options LedgerOptions) (*LedgerReport, error) {
	database, err := h.connectClient(ctx, h.config)
	if err != nil {
		return nil, err
	}
	prefix := h.partitions[0].formatPrefix(h.name)
	// The retained entries directly follow the deleted ones.
	deleted, retained := newEntryRange(database, prefix, "archived", options.DeletedRowCount), newEntryRange(database, prefix, "current", options.EntryCount)
	for _, entries := range []entryRange{retained, deleted} {
		h.logProgress("loading %d entries", entries.entryCount)
		if err := entries.writeEntries(ctx); err != nil {
			return nil, err
		}
	}
	report, phases := &LedgerReport{}, h.startTimeline(ctx)
	options.recordSample = phases.recordSample
	background, err := h.startBackground(ctx, h.partitions, options.BackgroundOptions, rebuildEnabled)
	if err != nil {
		return nil, err
	}
	if report.FirstEntries, report.LatestEntries, err = retained.measureReads(ctx, options.ReadCount); err != nil {
		return nil, err
	}
	if report.Control, err = phases.runControl(ctx, options.ControlDuration); err != nil {
		return nil, err
	}
	h.logProgress("deleting %d entries", deleted.entryCount)
	report.Delete = phases.startPhase("delete")
	if err := deleted.deleteEntries(ctx); err != nil {
		return nil, fmt.Errorf("delete phase: %w", err)
	}
	report.Cleanup = phases.startPhase("cleanup")
	if err := wait.Sleep(ctx, options.CleanupDuration); err != nil {
		return nil, err
	}
	phases.finishTimeline(background)
	report.Summary, _ = h.finishMeasurement()
	h.verifyDataSets(ctx, &report.Summary)
	report.recordVerification(deleted.verifyEntries(ctx, false, 0, 0))
	report.recordVerification(retained.verifyEntries(ctx, true, 0, retained.entryCount))
	return report, nil
}

func newEntryRange(database *client.Client, prefix []byte, name string, entryCount int) entryRange {
	start := slices.Concat(prefix, []byte("entries/"+name+"/"))
	return entryRange{database, start, slices.Concat(start, []byte{0xff}), entryCount}
}

func (r entryRange) formatEntry(index int) client.Row {
	return client.Row{Key: fmt.Appendf(slices.Clip(r.start), "%09d", index), Value: fmt.Appendf(nil, "%0100d", index)}
}

func (r entryRange) writeEntries(ctx context.Context) error {
	for first := 0; first < r.entryCount; first += entriesPerCommit {
		var puts []client.Operation
		for index := first; index < min(first+entriesPerCommit, r.entryCount); index++ {
			entry := r.formatEntry(index)
			puts = append(puts, client.Put(entry.Key, entry.Value))
		}
		if err := r.client.Apply(ctx, puts...); err != nil {
			return err
		}
	}
	return nil
}

func (r entryRange) deleteEntries(ctx context.Context) error {
	return r.client.Run(ctx, func(txn *client.Txn) error { return txn.DeleteRange(ctx, r.start, r.end) }, client.WithTimeout(rangeDeleteTimeout))
}

// measureReads alternates between the two ends, so that both see the same load.
func (r entryRange) measureReads(ctx context.Context, readCount int) (first, latest workload.LatencySummary, err error) {
	latencyByIsReverse := map[bool]*workload.Histogram{false: workload.NewHistogram(), true: workload.NewHistogram()}
	for index := range 2 * readCount {
		isReverse, startTime := index%2 == 1, time.Now()
		if err := r.verifyEntries(ctx, isReverse, readEntryCount, min(readEntryCount, r.entryCount)); err != nil {
			return first, latest, err
		}
		latencyByIsReverse[isReverse].RecordDuration(time.Since(startTime))
	}
	return latencyByIsReverse[false].GetSummary(), latencyByIsReverse[true].GetSummary(), nil
}

// verifyEntries fails unless a scan of up to limit rows yields the expectedCount entries at its end of the range.
func (r entryRange) verifyEntries(ctx context.Context, isReverse bool, limit uint64, expectedCount int) error {
	scan, index, step := r.client.ScanWithLimit, 0, 1
	if isReverse {
		scan, index, step = r.client.ScanReverse, r.entryCount-1, -1
	}
	rowCount := 0
	for row, err := range scan(ctx, r.start, r.end, limit) {
		if err != nil {
			return err
		}
		if expected := r.formatEntry(index + step*rowCount); !bytes.Equal(row.Key, expected.Key) || !bytes.Equal(row.Value, expected.Value) {
			return fmt.Errorf("row %d of the scan is %q = %q, expected %q = %q", rowCount, row.Key, row.Value, expected.Key, expected.Value)
		}
		rowCount++
	}
	if rowCount != expectedCount {
		return fmt.Errorf("scan of %q has %d rows, expected %d", r.start, rowCount, expectedCount)
	}
	return nil
}
