package bench

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestClassifyTakeover(t *testing.T) {
	attempt, query := period{time.UnixMilli(100), time.UnixMilli(200)}, period{time.UnixMilli(300), time.UnixMilli(310)}
	for _, testCase := range []struct {
		ageMilliseconds int64
		isFailover      bool
		expected        string
	}{
		{211, true, takeoverEarlier}, {211, false, takeoverEarlier},
		{205, true, takeoverUnknown}, {205, false, takeoverPlanned},
		{150, true, takeoverFailover}, {150, false, takeoverPlanned},
		{99, true, takeoverUnknown}, {99, false, takeoverUnknown},
	} {
		takeover := &api.Takeover{AgeUs: testCase.ageMilliseconds * 1000, IsFailover: testCase.isFailover}
		if actual := classifyTakeover(takeover, query, attempt); actual != testCase.expected {
			t.Errorf("classifyTakeover(%v) = %s, expected %s", takeover, actual, testCase.expected)
		}
	}
}

func TestAttributeAbort(t *testing.T) {
	for _, testCase := range []struct {
		cause                   error
		first, second, expected string
	}{
		{client.ErrContextLost, takeoverFailover, takeoverEarlier, attributionFailover},
		{client.ErrSettled, takeoverEarlier, takeoverFailover, attributionFailover},
		{client.ErrContextLost, takeoverEarlier, takeoverPlanned, attributionSwitch},
		{client.ErrContextLost, takeoverFailover, takeoverPlanned, attributionUnknown},
		{client.ErrContextLost, takeoverFailover, takeoverUnknown, attributionUnknown},
		{client.ErrContextLost, takeoverEarlier, takeoverEarlier, attributionUnknown},
		{client.ErrNoCapacity, takeoverFailover, takeoverEarlier, attributionUnknown},
	} {
		if actual := attributeAbort(testCase.cause, []PartitionEvidence{{Takeover: testCase.first}, {Takeover: testCase.second}}); actual != testCase.expected {
			t.Errorf("attributeAbort of %+v = %s", testCase, actual)
		}
	}
}

func TestMergeKeepsAbortsThatCountAgainstSwitches(t *testing.T) {
	newReport := func(attribution string, count int, isPreloaded bool) PaymentsReport {
		histogram := workload.NewHistogram()
		report := PaymentsReport{Histograms: &Histograms{histogram, histogram, histogram, histogram}}
		report.Aborts, report.Preloaded = map[string]uint64{"context_lost": uint64(count)}, isPreloaded
		for range count {
			report.AbortRecords = append(report.AbortRecords, AbortRecord{Attribution: attribution})
		}
		return report
	}
	failovers := newReport(attributionFailover, maxAbortRecords, true)
	failovers.FailoverAborts = maxAbortRecords
	merged, err := MergePaymentsReports([]PaymentsReport{failovers, newReport(attributionUnknown, 1, false), newReport(attributionSwitch, 1, true)})
	if err != nil {
		t.Fatal(err)
	}
	if merged.SwitchAborts != 2 || merged.FailoverAborts != maxAbortRecords || merged.Preloaded {
		t.Errorf("merged report has %d switch aborts, %d failover aborts and preloaded %t, expected 2, %d and false",
			merged.SwitchAborts, merged.FailoverAborts, merged.Preloaded, maxAbortRecords)
	}
	if records := merged.AbortRecords; len(records) != maxAbortRecords || records[0].Attribution != attributionSwitch || records[1].Attribution != attributionUnknown {
		t.Errorf("merged report has %d records that begin with %+v, expected %d that begin with switch and unknown", len(records), records[:2], maxAbortRecords)
	}
}
