package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// addWallTime lets the client correct its clock, if the age of a transaction's first request does not fit the node's.
func (c *call) addWallTime(response *api.Response) {
	header := service.GetHeader(c.request)
	if header == nil || header.Epoch != 0 {
		return
	}
	if now := c.worker.resources.GetClampedTime(); header.Priority < now-int64(api.MaxPriorityOffset) || header.Priority > now+int64(api.MaxPriorityOffset) {
		response.WallTime = now
	}
}
