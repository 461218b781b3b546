package node

import "github.com/handoffdb/handoffdb/api"

// addLoads returns a replacement of respond that first adds the loads that request asks for.
func (n *Node) addLoads(request *api.GetNodeStatus, respond func(*api.Response)) func(*api.Response) {
	if !request.GetWithLoad() {
		return respond
	}
	return func(response *api.Response) {
		n.replicas.CollectLoads(func(loads []*api.LoopLoad) {
			response.NodeStatus.LoopLoads = loads
			respond(response)
		})
	}
}
