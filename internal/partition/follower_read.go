package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// canServeFollowerRead reports whether request is a valid read of a named snapshot whose rows are final in
// the applied state. Every other case, including each error, is left to the leader.
func (r *replica) canServeFollowerRead(request *api.Request) bool {
	if r.state == nil || r.isRemoved || r.incoming.IsInstalling() || !r.group.IsStarted() || !r.hasHealthyLeader() || r.rejoin.HasDiverged() {
		return false
	}
	descriptor := r.state.State.Partition
	return request.RangeGeneration == descriptor.RangeGeneration && requests.Validate(request, descriptor) == nil && r.state.HasFinalVersions(request.GetRead())
}

// startFollowerRead reads outside the event loop. The state may be replaced while c waits for its turn.
func (r *replica) startFollowerRead(c *call) {
	resources, read := &r.worker.resources, c.request.GetRead()
	resources.AddReadForCall(c, func() (func() int, func()) {
		if !r.canServeFollowerRead(c.request) {
			r.worker.redirect(c, r.getRoute())
			return nil, nil
		}
		detached, release := r.state.Rows.Detach()
		var result *api.ReadResult
		return func() int {
			defer release()
			result = detached.Read(storage.View{Timestamp: read.Timestamp}, read, resources.Settings.StepBytes)
			return result.SizeVT()
		}, func() { r.respondToFollowerRead(c, result) }
	})
}

// respondToFollowerRead discards a result for which the client has no room, and later reads the cached rows again.
func (r *replica) respondToFollowerRead(c *call, result *api.ReadResult) {
	byteCount := result.SizeVT()
	retry := func() {
		if !r.canServeFollowerRead(c.request) {
			r.worker.redirect(c, r.getRoute())
		} else if repeated := service.RepeatSnapshotRead(c, byteCount, &r.state.Rows, c.request.GetRead().Timestamp, r.worker.resources.Settings.StepBytes); repeated != nil {
			r.respondToFollowerRead(c, repeated)
		} else {
			r.startFollowerRead(c)
		}
	}
	if !service.IsLargeResult(result) || c.ReserveResult(byteCount, retry) {
		r.worker.metrics.Increment(metrics.SnapshotReads)
		c.Respond(&api.Response{Result: result})
	}
}
