package admin

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
)

// QueryNodeStatus is like GetNodeStatus, but returns only what query selects. Without
// sizes, the node answers from memory.
func (a *Admin) QueryNodeStatus(ctx context.Context, nodeID uint64, query *api.GetNodeStatus) (*api.NodeStatus, error) {
	return a.callForStatus(ctx, nodeID, &api.Request{Body: &api.Request_GetNodeStatus{GetNodeStatus: query}})
}
