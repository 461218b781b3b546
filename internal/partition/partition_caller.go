package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// callTimeout is how long the answer to a call to another partition is awaited.
const callTimeout = 5 * time.Second

// partitionCaller sends the requests of one leader to other partitions, and matches their answers.
type partitionCaller struct {
	worker      *worker
	partitionID uint64
	// admitRequest passes a request to send, now or later.
	admitRequest func(request *api.Request, send func(*api.Request))
	// callbacks holds the unanswered calls, by request ID.
	callbacks map[uint64]func(*api.Response, uint64)
}

func newPartitionCaller(w *worker, partitionID uint64, admitRequest func(*api.Request, func(*api.Request))) partitionCaller {
	return partitionCaller{worker: w, partitionID: partitionID, admitRequest: admitRequest, callbacks: make(map[uint64]func(*api.Response, uint64))}
}

// CallPartition implements service.PartitionCaller. Calls are rare, so one goes to all voters
// instead of tracking the other partition's leader.
func (c *partitionCaller) CallPartition(partitionID uint64, request *api.Request, answered func(*api.Response)) {
	if answered == nil {
		c.sendRequest(partitionID, 0, request)
		return
	}
	c.CallPartitionVia(partitionID, 0, request, func(response *api.Response, _ uint64) { answered(response) })
}

// CallPartitionVia implements service.PartitionCaller.
func (c *partitionCaller) CallPartitionVia(partitionID, nodeID uint64, request *api.Request, answered func(*api.Response, uint64)) {
	w := c.worker
	w.lastCallID++
	id := w.lastCallID
	request.Id, c.callbacks[id] = id, answered
	w.loop.After(callTimeout, func() { delete(c.callbacks, id) })
	c.sendRequest(partitionID, nodeID, request)
}

// sendRequest addresses all voters if nodeID is 0.
func (c *partitionCaller) sendRequest(partitionID, nodeID uint64, request *api.Request) {
	c.admitRequest(request, func(request *api.Request) {
		if call := (&peerpb.Call{Request: request, CallerPartitionId: c.partitionID}); nodeID == 0 {
			c.worker.sendToVoters(partitionID, call)
		} else {
			c.worker.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_Call{Call: call}})
		}
	})
}

func (c *partitionCaller) handleResponse(response *api.Response, fromNodeID uint64) {
	if answered := c.callbacks[response.Id]; answered != nil {
		delete(c.callbacks, response.Id)
		answered(response, fromNodeID)
	}
}

func (c *partitionCaller) discardCallbacks() { clear(c.callbacks) }
