package node

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition"
)

// addDiagnostics returns a replacement of respond that first adds what request asks for.
func (n *Node) addDiagnostics(request *api.GetNodeStatus, respond func(*api.Response)) func(*api.Response) {
	if request.GetDiagnosticsLimit() == 0 {
		return respond
	}
	return func(response *api.Response) {
		n.replicas.CollectDiagnostics(int(min(request.DiagnosticsLimit, api.MaxDiagnosticsLimit)), func(diagnostics *api.Diagnostics) {
			n.replicas.CollectDrainStatus(func(drain partition.DrainStatus) {
				diagnostics.HandoffBacklogEntryCount = drain.BacklogEntryCount
				n.loop.Post(func() {
					response.Diagnostics, diagnostics.LogLatencyUs = diagnostics, n.detector.GetLogLatency().Microseconds()
					respond(response)
				})
			})
		})
	}
}
