package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/records"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/restore"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// callRunner lets a read wait in the lock table, as the request of a transaction does.
type callRunner interface {
	executeCall(c *transaction)
	takeCall(c *transaction) Call
	addOwnBytes(delta int)
}

// reader serves the linearizable reads outside transactions and snapshots.
type reader struct {
	leader       *service.Leadership
	locks        *lock.Table[*transaction]
	calls        callRunner
	waitingReads *service.WaitingReads
	records      *records.View
	resolver     *resolver.Service
	restore      *restore.Service
}

func (r *reader) handleRead(call Call) {
	read := call.GetRequest().GetRead()
	switch {
	case r.leader.RejectIfSplit(call) || r.restore.RejectIfLocked(call):
	case read.IsEmpty():
		r.leader.ConfirmLeadership(func() {
			call.Respond(&api.Response{Result: &api.ReadResult{}, Timestamp: r.records.GetStartTimeBound(), SourceTags: r.leader.Partition.State.Restore.GetBoundary().GetSourceTags()})
		})
	case read.Range != nil:
		r.startScan(call, read.Range)
	default:
		r.startRead(call, false, nil)
	}
}

// startRead executes a linearizable read. isConfirmed is set if a quorum has confirmed
// this leader since call arrived. Without scan, it reads any range on the loop.
func (r *reader) startRead(call Call, isConfirmed bool, scan *pendingPage) {
	// AdvanceRead only lowers the priority, so it starts behind the holders whose clocks are ahead.
	c := newTransaction(api.TransactionID{}, r.leader.GetClampedTime()+int64(api.MaxPriorityOffset))
	c.call, c.read.isConfirmed, c.read.scan = call, isConfirmed, scan
	r.waitingReads.AddRead()
	if r.calls.executeCall(c); c.call != nil && r.refuseIfReadBlocked(c) {
		r.waitingReads.RemoveRead()
		r.calls.takeCall(c)
	} else if c.call != nil && (r.waitingReads.Len() > service.MaxWaitingReadCount || r.leader.IsMemoryFull()) {
		r.waitingReads.RemoveRead()
		r.waitingReads.ShedCall(r.calls.takeCall(c))
	} else {
		r.reviewRead(c, readWait{maxHolderAge: initialMaxHolderAge})
	}
}

func (r *reader) startConfirmedRead(call Call, scan *pendingPage) {
	if !r.restore.RejectIfLocked(call) {
		r.startRead(call, true, scan)
	}
}

// executeRead serves a read outside a transaction. It takes no locks: it reads at
// an instant when no prepared transaction holds its keys.
func (r *reader) executeRead(c *transaction, read *api.Read) {
	for _, key := range read.Keys {
		if !r.locks.CheckRead(&c.Owner, lock.Lock{Key: key, Mode: lock.Shared}) {
			return
		}
	}
	result := r.readCurrentView(c, read)
	if read.Range != nil {
		if covered, ok := getPageLock(read.Range, result.ResumeKey); ok && !r.locks.CheckRead(&c.Owner, covered) {
			return
		}
	}
	r.respondToRead(c, result)
}

// readCurrentView returns the applied rows for the read of c.
func (r *reader) readCurrentView(c *transaction, read *api.Read) *api.ReadResult {
	if c.read.scan == nil {
		return r.leader.Partition.Rows.Read(storage.View{}, read, r.leader.Settings.StepBytes)
	}
	result := r.leader.Partition.Rows.Read(storage.View{}, &api.Read{Keys: read.Keys}, r.leader.Settings.StepBytes)
	result.Rows, result.ResumeKey = c.read.scan.page.GetRows()
	result.HasRangeOptions = read.Range.HasOptions()
	return result
}

// listReadLocks returns the locks that cover the keys of read, and its range as far as result has read it.
func listReadLocks(read *api.Read, result *api.ReadResult) (locks []lock.Lock) {
	for _, key := range read.Keys {
		locks = append(locks, lock.Lock{Key: key, Mode: lock.Shared})
	}
	if read.Range != nil {
		if covered, ok := getPageLock(read.Range, result.ResumeKey); ok {
			locks = append(locks, covered)
		}
	}
	return locks
}

// respondToRead ends the read of c, and sends result once the leadership is confirmed.
func (r *reader) respondToRead(c *transaction, result *api.ReadResult) {
	r.waitingReads.RemoveRead()
	call := r.calls.takeCall(c)
	respond := func() {
		r.leader.Metrics.Increment(metrics.Reads)
		call.Respond(&api.Response{Result: result})
	}
	switch {
	case c.read.isConfirmed:
		if service.ReserveResult(r.leader, call, result, r, (*reader).retryConfirmedRead) {
			respond()
		}
	case service.IsLargeResult(result):
		// A partition without a quorum must not hold the memory that all partitions share,
		// so the result is read again after the confirmation.
		byteCount := result.SizeVT()
		r.leader.ConfirmLeadership(r.leader.SkipIfFrozen(func() {
			call.WaitForResultMemory(byteCount, r.leader.SkipIfFrozen(func() { r.retryConfirmedRead(call) }))
		}))
	default:
		r.leader.ConfirmLeadership(respond)
	}
}

// refuseIfReadBlocked is resolver.Service.RefuseIfBlocked for the waiting read of c.
func (r *reader) refuseIfReadBlocked(c *transaction) (isRefused bool) {
	if !r.resolver.HasSilentPartition() {
		return false
	}
	for holder := range r.locks.ListBlockers(&c.Owner) {
		if r.resolver.RefuseIfBlocked(c.call, &holder.Value.record) {
			return true
		}
	}
	return false
}

// startScan executes a linearizable read with a range. It confirms the leadership first, so
// that a partition without a quorum holds no pages.
func (r *reader) startScan(call Call, bounds *api.RangeRead) {
	r.leader.ConfirmLeadership(r.leader.SkipIfFrozen(func() {
		r.leader.ReadInBackground(call, func() (func() int, func()) {
			page, read := r.leader.Partition.Rows.OpenPage(storage.View{}, bounds, nil)
			return read, func() { r.startConfirmedRead(call, &pendingPage{page: page}) }
		})
	}))
}

func (r *reader) retryConfirmedRead(call Call) { r.startConfirmedRead(call, nil) }
