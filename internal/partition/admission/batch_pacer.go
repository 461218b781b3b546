package admission

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// batchByteTime paces the requests of batch work on a shared loop, at 500 KB/s. With small rows
	// that is a twentieth of a core. A byte of a response counts readByteDivisor times less.
	batchByteTime   = 2 * time.Microsecond
	readByteDivisor = 8
	// minBatchInterval is the least that one permit counts for.
	minBatchInterval = time.Millisecond
	// maxBatchDelay bounds the pause after a large request.
	maxBatchDelay = time.Second
	// batchShareDivisor is the number of normal permits per batch permit on a loop without spare capacity.
	batchShareDivisor = 16
)

// batchPacer spaces the permits of batch work while the loop also serves other calls. Counting them in
// the window would not suffice, since one batch request can take as long as hundreds of payments.
type batchPacer struct {
	// grantTime is that of the last permit. The next one is due at dueTime, and no sooner than
	// useEndTime unless the last one has been used.
	grantTime, dueTime, useEndTime time.Duration
}

func (p *batchPacer) recordRequest(request *api.Request, now time.Duration) {
	p.useEndTime = 0
	p.chargeBytes(request.SizeVT(), now)
}

func (p *batchPacer) chargeBytes(byteCount int, now time.Duration) {
	p.dueTime = min(max(p.dueTime, now)+time.Duration(byteCount)*batchByteTime, now+maxBatchDelay)
}

// RecordBatchResponse takes the response to a request of batch work.
func (w *Window) RecordBatchResponse(response *api.Response) {
	w.batch.chargeBytes(response.SizeVT()/readByteDivisor, w.loop.Now())
}

// takeBatchPermits returns how many permits batch work gets now.
func (w *Window) takeBatchPermits(now time.Duration) (count int) {
	p := &w.batch
	switch spareCount := w.getSpareCount(); {
	case spareCount > 0 && !w.isShared():
		return spareCount
	case now < max(p.dueTime, p.useEndTime), spareCount <= 0 && now < p.grantTime+w.getShareInterval(batchShareDivisor):
		return 0
	}
	p.grantTime, p.dueTime, p.useEndTime = now, now+minBatchInterval, now+targetLoopDelay
	return 1
}
