package node

import "github.com/handoffdb/handoffdb/api"

// drainFence orders the api.Drain requests of one process. Its count starts at a random number, so
// it also refuses those for an earlier process.
//
// Invariant: a request has no effect after a later one, or after its own refusal. A delayed drain would
// otherwise follow the undrain that reverts it, and a delayed undrain could precede a stop.
type drainFence struct {
	version   uint64
	isEnabled bool
}

// admitRequest reports whether request is the next one, or a copy of the latest.
func (f *drainFence) admitRequest(request *api.Drain) bool {
	if request.Version == 0 || request.Version == f.version+1 {
		*f = drainFence{f.version + 1, request.Enabled}
		return true
	}
	return *f == drainFence{request.Version, request.Enabled}
}

func (n *Node) handleFencedDrain(request *api.Drain, respond func(*api.Response)) {
	if !n.drainFence.admitRequest(request) {
		respond(&api.Response{NodeStatus: &api.NodeStatus{Node: n.directory.GetNode(n.id)}, NextDrainVersion: n.drainFence.version + 1})
		return
	}
	n.handleDrain(request.Enabled, func(response *api.Response) {
		if response.Error != nil {
			n.drainFence.version++
		}
		respond(response)
	})
}
