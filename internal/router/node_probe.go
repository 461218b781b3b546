package router

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// NewMailbox returns an empty mailbox, which the caller must close.
func (r *Router) NewMailbox() platform.Mailbox { return r.network.NewMailbox() }

// ProbeNode sends a request that nodeID answers without an event loop, if its address is known.
func (r *Router) ProbeNode(mailbox platform.Mailbox, tag, nodeID, partitionID uint64) {
	if address := r.cache.getAddress(nodeID); address != "" {
		mailbox.Send(address, tag, newRoutesRequest(&api.GetRoutes{PartitionId: partitionID}))
	}
}

// GetLastCopy returns the destination and the monotonic send time of the call's latest copy.
func (c *Call) GetLastCopy() (nodeID uint64, sendTime time.Duration) { return c.nodeID, c.sendTime }
