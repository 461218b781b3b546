package platform

import (
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// replaceQueuedRequest reports whether request repeats one that is still in a queue of c. If so,
// it gives the pending copy the new tag. Another copy would lengthen the queue that caused the resend.
func (m *mailbox) replaceQueuedRequest(c *connection, tag uint64, request *api.Request) (isReplaced bool) {
	if request.Id == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending := c.pending[request.Id]
	overdueID := cmp.Or(pending.overdueID, c.lastID)
	isReplaced = pending.mailbox == m && (c.isQueuedRead(request, overdueID) || c.isInTransit(request)) &&
		slices.Contains(m.sent, sentRequest{c, request.Id, request})
	if isReplaced {
		c.pending[request.Id] = recipient{m, tag, overdueID}
	}
	return isReplaced
}

// isInTransit reports whether request is large or the link is full, and the node may not have
// read it yet. The response to any later request ends that, and watchSilence causes one.
func (c *connection) isInTransit(request *api.Request) bool {
	return request.Id > c.highestAnsweredID && (request.SizeVT() >= api.LargeMessageBytes || c.conn != nil && c.conn.GetBufferedBytes() >= api.LargeMessageBytes)
}
