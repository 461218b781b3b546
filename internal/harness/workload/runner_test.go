package workload

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// slowStore delays every payment and rejects every tenth.
type slowStore struct {
	*memoryStore
	delay time.Duration
}

func (s slowStore) ExecutePayment(ctx context.Context, request Request) error {
	if err := wait.Sleep(ctx, s.delay); err != nil {
		return err
	}
	if request.Sequence%10 == 0 {
		return errors.New("rejected")
	}
	return s.memoryStore.ExecutePayment(ctx, request)
}

func TestRunIssuesAndRecordsPayments(t *testing.T) {
	testCases := []struct {
		name          string
		options       RunOptions
		expectedCount float64
	}{
		{"open loop ignores latency", RunOptions{Rate: 1000}, 4000},
		{"closed loop follows latency", RunOptions{Concurrency: 5}, 200},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				layout := newTestLayout(2, 100)
				store := slowStore{loadMemoryStore(t, layout), 100 * time.Millisecond}
				stream, latency := NewStream(layout, newTestSpecification(PatternZipf, 0.2)), NewHistogram()
				testCase.options.RecordSample = func(sample Sample) {
					if sample.Err == nil {
						latency.RecordDuration(sample.Latency)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				Run(ctx, store, stream, testCase.options)

				receipt, summary := stream.GetReceipt(), latency.GetSummary()
				checkRatio(t, "issued payments", float64(receipt.IssuedCount), testCase.expectedCount, 0.15)
				checkRatio(t, "maximum latency", summary.Max, 100, 0.01)
				audit, err := Verify(t.Context(), store, layout, AllPartitions, []Receipt{receipt})
				if err != nil || int64(audit.LedgerRowCount) != summary.Count {
					t.Errorf("Verify = %+v, %v, expected %d ledger rows", audit, err, summary.Count)
				}
			})
		})
	}
}

// blockedStore counts the payments of each client, none of which ends before its timeout.
type blockedStore struct {
	*memoryStore
	countsByClient []atomic.Int64
}

func (s blockedStore) ExecutePayment(ctx context.Context, request Request) error {
	s.countsByClient[request.ClientIndex].Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestOpenLoopRefusesArrivalsBeyondClientLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, limit, timeoutCount = 5, 3, 4
		layout := newTestLayout(2, 100)
		store := blockedStore{loadMemoryStore(t, layout), make([]atomic.Int64, clientCount)}
		stream := NewStream(layout, newTestSpecification(PatternZipf, 0.2))
		ctx, cancel := context.WithTimeout(t.Context(), timeoutCount*time.Second-time.Millisecond)
		defer cancel()
		var refusedCount atomic.Int64
		Run(ctx, store, stream, RunOptions{Rate: 1000, ClientCount: clientCount, ClientInFlightLimit: limit, Timeout: time.Second,
			RecordSample: func(sample Sample) {
				if errors.Is(sample.Err, ErrRefused) {
					refusedCount.Add(1)
				}
			}})

		for index := range store.countsByClient {
			if actual := store.countsByClient[index].Load(); actual != limit*timeoutCount {
				t.Errorf("client %d sent %d payments, expected %d", index, actual, limit*timeoutCount)
			}
		}
		const expectedIssuedCount = clientCount * limit * timeoutCount
		if actual := stream.GetReceipt().IssuedCount; actual != expectedIssuedCount {
			t.Errorf("IssuedCount = %d, expected %d", actual, expectedIssuedCount)
		}
		checkRatio(t, "refused arrivals", float64(refusedCount.Load()), 1000*timeoutCount-expectedIssuedCount, 0.15)
	})
}

func TestHistogramMergesEncodedSamples(t *testing.T) {
	merged := NewHistogram()
	for _, duration := range []time.Duration{time.Millisecond, time.Millisecond, 2 * time.Millisecond} {
		histogram := NewHistogram()
		histogram.RecordDuration(duration)
		text, err := histogram.MarshalText()
		var decoded Histogram
		if err := errors.Join(err, decoded.UnmarshalText(text)); err != nil {
			t.Fatal(err)
		}
		merged.MergeSamples(&decoded)
	}
	expected := LatencySummary{Count: 3, P50: 1, P99: 2, P999: 2, Max: 2}
	if actual := merged.GetSummary(); actual != expected {
		t.Errorf("GetSummary() = %+v, expected %+v", actual, expected)
	}
	if err := merged.UnmarshalText([]byte("not a histogram")); err == nil {
		t.Error("UnmarshalText accepted malformed text, expected an error")
	}
}
