package admin

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// fetchStatusPages returns the first page of a node's status, with the replicas of all pages.
func (a *Admin) fetchStatusPages(ctx context.Context, nodeID uint64, query *api.GetNodeStatus) (response *api.Response, err error) {
	for minPartitionID := uint64(1); minPartitionID != 0; {
		pageQuery := proto.CloneOf(query)
		pageQuery.MinPartitionId = minPartitionID
		page, err := a.callMember(ctx, nodeID, &api.Request{Body: &api.Request_GetNodeStatus{GetNodeStatus: pageQuery}})
		if err != nil {
			return nil, err
		}
		minPartitionID, page.NodeStatus.NextPartitionId = page.NodeStatus.NextPartitionId, 0
		if response == nil {
			response = page
		} else {
			response.NodeStatus.Replicas = append(response.NodeStatus.Replicas, page.NodeStatus.Replicas...)
		}
	}
	return response, nil
}
