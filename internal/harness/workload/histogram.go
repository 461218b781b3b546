package workload

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// maxLatency exceeds every timeout. A larger value is recorded as maxLatency.
	maxLatency            = time.Hour
	significantDigitCount = 3
)

// Histogram records durations in microseconds, to three significant digits.
type Histogram struct {
	mutex  sync.Mutex
	counts *hdrhistogram.Histogram
}

// NewHistogram returns an empty histogram.
func NewHistogram() *Histogram {
	return &Histogram{counts: hdrhistogram.New(1, maxLatency.Microseconds(), significantDigitCount)}
}

// LatencySummary holds the percentiles of a Histogram in milliseconds.
type LatencySummary struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// RecordDuration adds one sample.
func (h *Histogram) RecordDuration(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// RecordValue fails only outside the range that the value is clamped to.
	_ = h.counts.RecordValue(min(max(duration, 0), maxLatency).Microseconds())
}

// GetSummary returns the percentiles of all samples, which are 0 without samples.
func (h *Histogram) GetSummary() LatencySummary {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	getMilliseconds := func(percentile float64) float64 { return float64(h.counts.ValueAtPercentile(percentile)) / 1000 }
	return LatencySummary{
		Count: h.counts.TotalCount(),
		P50:   getMilliseconds(50),
		P99:   getMilliseconds(99),
		P999:  getMilliseconds(99.9),
		Max:   getMilliseconds(100),
	}
}

// MarshalText returns HdrHistogram's compressed V2 encoding, in base64.
func (h *Histogram) MarshalText() ([]byte, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText replaces the samples by those that MarshalText encoded.
func (h *Histogram) UnmarshalText(text []byte) error {
	counts, err := hdrhistogram.Decode(text)
	if err != nil {
		return fmt.Errorf("decode histogram: %w", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts = counts
	return nil
}

// MergeSamples adds the samples of other, which must not be in concurrent use.
func (h *Histogram) MergeSamples(other *Histogram) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts.Merge(other.counts)
}
