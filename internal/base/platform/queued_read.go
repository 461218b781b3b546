package platform

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// queueProgressTimeout is the longest gap between large results in which a node still
// counts as working through a connection's queue of reads.
const queueProgressTimeout = time.Second

// largeResult records the arrival of a response.
type largeResult struct {
	id          uint64
	arrivalTime time.Time
}

func (c *connection) recordLargeResult(response *api.Response) {
	if response.Result.SizeVT() >= api.LargeMessageBytes {
		c.lastLarge.Store(&largeResult{response.Id, time.Now()})
	}
}

// isQueuedRead reports whether request is a read that is only waiting for its turn: the
// large results of earlier requests are still arriving.
func (c *connection) isQueuedRead(request *api.Request) bool {
	last := c.lastLarge.Load()
	return last != nil && request.Id > last.id && (request.GetRead() != nil || request.GetStatement() != nil) && time.Since(last.arrivalTime) <= queueProgressTimeout
}
