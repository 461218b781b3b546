package platform

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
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
	if response.Result.SizeVT()+response.ChangePages.SizeVT() >= api.LargeMessageBytes {
		c.lastLarge.Store(&largeResult{response.Id, time.Now()})
	}
}

// isQueuedRead reports whether request is a read that is only waiting for its turn: the large results of earlier
// requests are still arriving. One result can take longer than any timeout on a slow link. Results are not in the
// order of their requests, so the earlier ones then include all up to overdueID.
func (c *connection) isQueuedRead(request *api.Request, overdueID uint64) bool {
	if request.GetRead() == nil && request.GetStatement() == nil && request.GetRestore().GetRead() == nil && request.GetReadChanges() == nil {
		return false
	}
	last := c.lastLarge.Load()
	return last != nil && request.Id > last.id && time.Since(last.arrivalTime) <= queueProgressTimeout ||
		(last == nil || last.id <= overdueID) && c.hasIncompleteResponse()
}

// hasIncompleteResponse reports whether bytes have arrived since the last response.
func (c *connection) hasIncompleteResponse() bool {
	return c.conn != nil && getReadBytes(c.conn) > c.decodedBytes.Load()
}

func getReadBytes(conn *transport.Conn) int64 {
	readBytes, _ := conn.GetTransferredBytes()
	return readBytes
}
