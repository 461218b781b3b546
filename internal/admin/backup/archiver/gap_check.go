package archiver

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/feedclient"
)

// A search for gaps needs one page of each partition, and none of its changes.
const (
	gapBufferBytes  = 64 << 10
	gapPollInterval = 100 * time.Millisecond
)

// gapChecker lets all log tasks that have met a gap share one history check.
type gapChecker struct {
	getTime      func() int64
	checkHistory func() error

	// checkedTimestamp is the end of the latest gap that a successful check has covered.
	checkedTimestamp atomic.Int64
	mutex            sync.Mutex
	// err ends all log tasks, since one that continued could complete half of a lost payment.
	err error
}

// checkGap returns nil once a history check that began after gap has succeeded.
func (c *gapChecker) checkGap(gap *api.ClockGap) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil && gap.GetEnd() > c.checkedTimestamp.Load() {
		timestamp := max(gap.End, c.getTime())
		if c.err = c.checkHistory(); c.err == nil {
			c.checkedTimestamp.Store(timestamp)
		}
	}
	return c.err
}

// findGapStart returns the lowest start of the gaps that contain config.After, or config.After. With an error,
// the result covers the partitions that have answered.
func findGapStart(ctx context.Context, config feedclient.Config) (start int64, err error) {
	start = config.After
	config.Until, config.BufferBytes, config.PollInterval = math.MaxInt64, gapBufferBytes, gapPollInterval
	config.HandleGap = func(gap *api.ClockGap) error {
		start = min(start, gap.Start)
		return nil
	}
	reader, err := feedclient.NewReader(ctx, config)
	if err == nil {
		// No event precedes the first page of every partition.
		_, err = reader.ReadEvent(ctx)
	}
	activity.RecordStep(ctx)
	return start, err
}
