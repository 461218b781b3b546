package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/admission"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/transport/wirescan"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

const (
	// parkTimeout is how long a request waits for an election or a switch before
	// its client is told to try elsewhere.
	parkTimeout = time.Second
	// maxParkedCount bounds the requests that wait at one replica.
	maxParkedCount = 16384
)

// call is a request from a client, or from a partition if client is nil.
type call struct {
	indexset.Link
	worker  *worker
	request *api.Request
	// replica is set while the call is in its set of unanswered calls.
	replica *replica
	// byteCount is the size of request, which the worker counts from handleCall to the response.
	byteCount int
	// arrivalTime is when the request was queued for the loop.
	arrivalTime time.Duration
	// parkTime is when the call began to wait for a serving leader, or 0.
	parkTime   time.Duration
	parkedSlot admission.ParkedSlot

	client                          env.Sender
	callerNodeID, callerPartitionID uint64
	isAnswered                      bool
	// isHeld is set while the copyGate has the response.
	isHeld bool
	// wasExecuted is set once a leader has received the call.
	wasExecuted bool
	// quota is set once the call has had a large result.
	quota *resultQuota
}

func (c *call) GetRequest() *api.Request { return c.request }

func (c *call) GetArrivalTime() time.Duration { return c.arrivalTime }

func (c *call) Respond(response *api.Response) {
	if c.isAnswered || c.isHeld {
		return
	}
	if response != nil && c.request.Id != 0 && c.replica != nil && c.replica.leader != nil && c.replica.leader.holdResponse(c, response) {
		return
	}
	c.sendResponse(response)
}

// sendResponse ends the call, also one whose response the copyGate holds.
func (c *call) sendResponse(response *api.Response) {
	if c.isAnswered {
		return
	}
	c.isAnswered, c.isHeld = true, false
	defer c.quota.release()
	c.worker.permits.ReleaseParkedSlot(&c.parkedSlot)
	if c.replica != nil {
		c.replica.calls.Remove(c)
	}
	c.worker.resources.AddMemoryBytes(-c.byteCount)
	if response == nil || c.request.Id == 0 {
		return
	}
	response.Id = c.request.Id
	if response.Outcome != nil && c.request.GetCommit() != nil {
		c.worker.metrics.ObserveCommitLatency(c.worker.loop.Now() - c.arrivalTime)
	}
	if c.request.HasPermit() || c.request.GetAcquirePermits() != nil {
		c.worker.permits.DescribeWindow(c.request, response)
	}
	if c.request.IsBatch {
		c.worker.permits.RecordBatchResponse(response)
	}
	if c.client != nil {
		c.addIDHints(response)
		c.addWallTime(response)
		c.worker.outbox.sendMessage(c.client, response)
	} else if response.Error == nil {
		message := &peerpb.PeerMessage{PartitionId: c.callerPartitionID, Body: &peerpb.PeerMessage_Response{Response: response}}
		c.worker.sendToPeer(c.callerNodeID, env.ClassData, message)
	}
}

// isCountedInWindow reports whether the queued requests of class take room in the admission.Window.
func isCountedInWindow(class eventloop.Class) bool {
	return class == eventloop.ClassStarted || class == eventloop.ClassNew || class == eventloop.ClassSingle
}

// prefetchRequest reports whether received has to wait for the disk, after which it is queued again.
func (w *worker) prefetchRequest(received *call, class eventloop.Class) (isDeferred bool) {
	r := w.replicasByID[received.request.PartitionId]
	// A refusal must stay cheaper than a read.
	if r == nil || r.state == nil || r.isPaused() || w.permits.IsOverloaded(received.request) {
		return false
	}
	job := w.prefetcher.ProbeRequest(r.state, received.request)
	if job == nil {
		return false
	}
	w.prefetcher.AddJob(class, job, func() {
		w.loop.Schedule(class, func() { w.dequeueCall(received, class) })
	})
	return true
}

// dequeueCall handles a client's call that was scheduled in class.
func (w *worker) dequeueCall(received *call, class eventloop.Class) {
	if isCountedInWindow(class) {
		w.permits.RecordDequeue(received.request)
	}
	if received.request.HasPermit() {
		w.permits.RecordPermitUse(received.client)
	}
	if r := w.replicasByID[received.request.PartitionId]; r != nil {
		r.handleCall(received)
		return
	}
	w.redirect(received, w.directory.GetRoute(received.request.PartitionId))
}

// redirect answers a call that this node does not lead.
func (w *worker) redirect(c *call, route *api.Route) {
	w.metrics.Increment(metrics.Redirects)
	if leaderID := route.GetLeaderId(); leaderID != 0 && leaderID != w.nodeID {
		w.forwardCall(c, route)
	} else if requests.Describe(c.request).IsOneWay && c.client != nil && !route.GetPartition().HasReplica(w.nodeID) {
		// The replica has moved, and only the others know the leader.
		w.sendToVoters(c.request.PartitionId, &peerpb.Call{Request: &api.Request{Body: c.request.Body}})
	}
	failure := &api.Error{Code: api.ErrorCode_ERROR_CODE_NOT_LEADER, Route: route, Unexecuted: !c.wasExecuted}
	if c.replica != nil {
		failure.Message = c.replica.rejoin.DescribeLoss()
		if failure.Message == "" && route.LeaderId == 0 {
			failure.Message = c.replica.describeMissingQuorum()
		}
	}
	response := &api.Response{Error: failure}
	// A client probes a follower when the leader is silent, as its previous address may be.
	if c.request.GetLocate() != nil {
		if leader := w.directory.GetNode(route.GetLeaderId()); leader != nil {
			response.Routes = &api.Routes{Nodes: []*api.NodeInfo{leader}}
		}
	}
	c.sendResponse(response)
}

// sendToVoters skips those that have stopped answering pings. A paused node would
// otherwise find all repetitions of each call, and forward them to the leaders.
func (w *worker) sendToVoters(partitionID uint64, call *peerpb.Call) {
	for _, nodeID := range w.directory.GetRoute(partitionID).GetPartition().GetVoters() {
		if peer := w.view[nodeID]; peer.Incarnation != 0 && !peer.IsReachable {
			continue
		}
		w.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_Call{Call: call}})
	}
}

// forwardCall passes two kinds of call to the leader. One is a one-way request. The other
// is a partition's call, since the link between the two leaders may be cut; its answer is
// relayed back. Such a copy names the addressed partition as its caller, and is not
// relayed again.
func (w *worker) forwardCall(c *call, route *api.Route) {
	partitionID := route.Partition.Id
	isRelayed := c.client == nil && c.request.Id != 0 && c.callerPartitionID != partitionID && route.LeaderId != c.callerNodeID
	if !isRelayed && !requests.Describe(c.request).IsOneWay {
		return
	}
	forwarded := &peerpb.Call{Request: &api.Request{Body: c.request.Body}}
	if isRelayed {
		w.lastCallID++
		id := w.lastCallID
		forwarded.Request.Id, forwarded.CallerPartitionId = id, partitionID
		w.relays[id] = &call{worker: w, request: c.request, callerNodeID: c.callerNodeID, callerPartitionID: c.callerPartitionID}
		w.loop.After(callTimeout, func() { delete(w.relays, id) })
	}
	w.sendToPeer(route.LeaderId, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_Call{Call: forwarded}})
}

// estimateRequestMemory includes the decoded operations of a request that has many, since they
// can take 30 times their encoded size.
func estimateRequestMemory(request *api.Request) (byteCount int) {
	statement, commit := request.GetStatement(), request.GetCommit()
	operationCount := len(statement.GetMutations()) + len(statement.GetKeys()) + len(commit.GetMutations()) + len(commit.GetConditions())
	if overheadBytes := operationCount * wirescan.MessageBytes; overheadBytes >= wirescan.MinMeteredBytes {
		byteCount = overheadBytes
	}
	return byteCount + request.SizeVT()
}

func (r *replica) handleCall(c *call) {
	if r.worker.resources.CutGroups.HandleCall(c) {
		return
	}
	isFollowerRead := r.leader == nil && c.request.GetRead().GetAllowsFollower() && !r.worker.resources.IsMemoryFull()
	c.byteCount = estimateRequestMemory(c.request)
	r.worker.resources.AddMemoryBytes(c.byteCount)
	if isFollowerRead {
		r.startFollowerRead(c)
		return
	}
	c.replica = r
	r.calls.Add(c)
	r.dispatchCall(c)
}

// dispatchCall executes, parks or redirects an unanswered call.
func (r *replica) dispatchCall(c *call) {
	canElect := r.group.IsStarted() && !r.isRemoved && r.isVoter() && r.canReachQuorum()
	switch {
	case r.leader != nil && canElect && !r.leader.awaitsLearners(c.request) && r.leader.canExecute(c.request):
		c.parkTime, c.wasExecuted = 0, true
		r.worker.permits.ReleaseParkedSlot(&c.parkedSlot)
		r.leader.execute(c)
	case !canElect || r.leader == nil && r.hasHealthyLeader():
		r.worker.redirect(c, r.getRoute())
	case c.parkTime == 0 && (r.calls.Len() > maxParkedCount || r.worker.resources.IsMemoryFull()):
		r.worker.redirect(c, r.getRoute())
	case c.parkTime == 0:
		c.parkTime = r.worker.loop.Now() + 1
		if l := r.leader; l != nil && (l.switcher.IsPaused() || !l.isServing()) {
			r.worker.permits.HoldParkedSlot(&c.parkedSlot, c.request)
		}
		r.worker.activateReplica(r)
	}
}

// dispatchParked tries the parked calls again, oldest first. A leader may need several turns to execute them.
func (r *replica) dispatchParked() {
	parked := r.listParked()
	for index, c := range parked {
		if r.dispatchCall(c); c.parkTime == 0 && index+1 < len(parked) && r.worker.loop.IsTurnOver() {
			r.worker.loop.Schedule(eventloop.ClassStarted, r.dispatchParked)
			return
		}
	}
}

func (r *replica) listParked() []*call {
	parked := slices.DeleteFunc(slices.Clone(r.calls.Members()), func(c *call) bool { return c.parkTime == 0 })
	slices.SortStableFunc(parked, func(a, b *call) int { return int(a.parkTime - b.parkTime) })
	return parked
}

// parkAll takes back the calls that a closed transaction manager held.
func (r *replica) parkAll() {
	for _, c := range r.calls.Members() {
		if c.parkTime == 0 {
			c.parkTime = r.worker.loop.Now() + 1
		}
	}
	r.worker.activateReplica(r)
}

// expireParked redirects the calls that waited too long, and reports whether any remain.
func (r *replica) expireParked() (hasParked bool) {
	for _, c := range r.listParked() {
		if r.worker.loop.Now()-c.parkTime < parkTimeout {
			return true
		}
		r.worker.redirect(c, r.getRoute())
	}
	return false
}
