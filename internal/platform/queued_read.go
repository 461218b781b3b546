package platform

import (
	"slices"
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

// replaceQueuedRead reports whether request repeats a read that is only waiting for its
// turn: the large results of earlier requests are still arriving. If so, it gives the
// pending copy the new tag. Another copy would lengthen the queue that caused the resend.
func (m *mailbox) replaceQueuedRead(c *connection, tag uint64, request *api.Request) (isReplaced bool) {
	last := c.lastLarge.Load()
	if last == nil || request.Id <= last.id || request.GetRead() == nil && request.GetStatement() == nil || time.Since(last.arrivalTime) > queueProgressTimeout {
		return false
	}
	if !slices.Contains(m.sent, sentRequest{c, request.Id, request}) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isReplaced = c.pending[request.Id]; isReplaced {
		c.pending[request.Id] = recipient{m, tag}
	}
	return isReplaced
}
