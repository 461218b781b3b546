package txnclient

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// RenewalInterval lets three renewals in a row fail before a context expires.
	RenewalInterval = api.IdleTimeout / 5
	// minRenewalAge exempts short transactions from renewal.
	minRenewalAge = time.Second
	// maxRenewalIDs bounds one KeepAlive to about 200 KB, so that it occupies the
	// leader only briefly.
	maxRenewalIDs = 8192
	// childLookupTimeout bounds how long the lookup of a split partition's child
	// delays the renewals on other partitions.
	childLookupTimeout = 200 * time.Millisecond
)

// Renewer keeps the contexts of a client's open transactions from expiring, with
// one KeepAlive per partition and round. Its task runs only while it has work.
type Renewer struct {
	cluster Cluster

	mutex         sync.Mutex
	registrations []*Registration
	isRunning     bool
}

// Registration stands for a transaction's contexts on the partitions that cover span.
type Registration struct {
	id   api.TransactionID
	span *api.Descriptor
	// The contexts are renewed between these monotonic times.
	startTime atomic.Int64
	deadline  time.Duration
	// index is the position in Renewer.registrations, or -1 after removal.
	index int
}

// NewRenewer returns a Renewer without registrations.
func NewRenewer(cluster Cluster) *Renewer { return &Renewer{cluster: cluster} }

// IsIdle reports whether the task has ended.
func (r *Renewer) IsIdle() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isRunning
}

// RegisterTransaction renews the transaction on span until RemoveRegistration or deadline.
func (r *Renewer) RegisterTransaction(id api.TransactionID, span *api.Descriptor, deadline time.Duration) *Registration {
	entry := &Registration{id: id, span: span, deadline: deadline}
	entry.PostponeRenewals(r.cluster.Platform.GetMonotonicTime() + minRenewalAge)
	r.mutex.Lock()
	entry.index = len(r.registrations)
	r.registrations = append(r.registrations, entry)
	wasRunning := r.isRunning
	r.isRunning = true
	r.mutex.Unlock()
	if !wasRunning {
		r.cluster.Platform.Go(r.runRounds)
	}
	return entry
}

// PostponeRenewals skips the rounds before the monotonic time startTime.
func (r *Registration) PostponeRenewals(startTime time.Duration) { r.startTime.Store(int64(startTime)) }

// RemoveRegistration ends the renewals of entry. It may be repeated.
func (r *Renewer) RemoveRegistration(entry *Registration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry.index >= 0 {
		r.removeLocked(entry)
	}
}

func (r *Renewer) removeLocked(entry *Registration) {
	lastIndex := len(r.registrations) - 1
	last := r.registrations[lastIndex]
	r.registrations[entry.index], last.index = last, entry.index
	r.registrations, entry.index = slices.Delete(r.registrations, lastIndex, lastIndex+1), -1
}

func (r *Renewer) runRounds() {
	clock := r.cluster.Platform
	for roundTime := clock.GetMonotonicTime() + RenewalInterval; ; {
		if clock.Sleep(r.cluster.Background, max(roundTime-clock.GetMonotonicTime(), 0)) != nil {
			return
		}
		now := clock.GetMonotonicTime()
		renewals, isRunning := r.planRenewals(now)
		if !isRunning {
			return
		}
		roundTime = now + RenewalInterval
		r.sendRenewals(renewals, roundTime)
	}
}

// renewal is the work of one round for the transactions of one span.
type renewal struct {
	span *api.Descriptor
	ids  [][]byte
	// usedRoutes holds the route by which each partition was renewed, or an empty one if it had no leader.
	usedRoutes map[uint64]*api.Route
}

// planRenewals groups the registrations that are due. If none remains, it marks
// the task as ended.
func (r *Renewer) planRenewals(now time.Duration) (renewals []*renewal, isRunning bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bySpan := map[*api.Descriptor]*renewal{}
	// Removing an entry moves the last one, so iterate backwards.
	for index := len(r.registrations) - 1; index >= 0; index-- {
		switch entry := r.registrations[index]; {
		case now >= entry.deadline:
			r.removeLocked(entry)
		case int64(now) >= entry.startTime.Load():
			work := bySpan[entry.span]
			if work == nil {
				work = &renewal{span: entry.span, usedRoutes: map[uint64]*api.Route{}}
				bySpan[entry.span], renewals = work, append(renewals, work)
			}
			work.ids = append(work.ids, entry.id[:])
		}
	}
	r.isRunning = len(r.registrations) > 0
	return renewals, r.isRunning
}

// sendRenewals renews at each cached leader, and then locates the leader. That reveals a
// new one, and splits, whose children hold contexts too.
func (r *Renewer) sendRenewals(renewals []*renewal, deadline time.Duration) {
	routes, ctx := r.cluster.Router, r.cluster.Background
	batch := routes.NewBatch()
	defer batch.Close()
	for _, work := range renewals {
		r.startRenewals(batch, work, work.span, deadline)
	}
	for !batch.IsEmpty() {
		call, err := batch.Wait(ctx)
		if err != nil {
			return
		}
		work, partitionID := call.Owner.(*renewal), call.Request.PartitionId
		route, used := routes.GetRoute(partitionID), work.usedRoutes[partitionID]
		if call.Err == nil && (route.LeaderId != used.GetLeaderId() || route.Term != used.GetTerm()) {
			r.sendKeepAlives(work, partitionID)
		}
		if start := work.getChildStart(route); start != nil {
			if child, err := routes.Lookup(ctx, start, min(deadline, r.cluster.Platform.GetMonotonicTime()+childLookupTimeout)); err == nil {
				r.startRenewals(batch, work, child, deadline)
			}
		}
	}
}

// startRenewals renews and locates part, and the cached parts of work.span that follow it.
func (r *Renewer) startRenewals(batch *router.Batch, work *renewal, part *api.Descriptor, deadline time.Duration) {
	routes := r.cluster.Router
	for part != nil && work.usedRoutes[part.Id] == nil {
		route := routes.GetRoute(part.Id)
		work.usedRoutes[part.Id] = &api.Route{}
		if route.LeaderId != 0 && !routes.IsUnavailable(part.Id) {
			work.usedRoutes[part.Id] = route
			r.sendKeepAlives(work, part.Id)
		}
		batch.Start(&router.Call{Request: router.NewLocateRequest(part.Id), Deadline: deadline, Owner: work})
		start := work.getChildStart(route)
		if start == nil {
			return
		}
		part = routes.FindCachedSpan(start)
	}
}

func (r *Renewer) sendKeepAlives(work *renewal, partitionID uint64) {
	var span *api.RangeRead
	if partitionID == work.span.Id {
		// The parent of a split forwards the renewal to children that the route cache may lack.
		span = &api.RangeRead{End: work.span.End}
	}
	for ids := range slices.Chunk(work.ids, maxRenewalIDs) {
		r.cluster.Router.SendOneWay(partitionID, &api.Request{Body: &api.Request_KeepAlive{KeepAlive: &api.KeepAlive{TransactionIds: ids, Span: span}}})
	}
}

// getChildStart returns the end of route's partition if a split has put it inside the span, or nil.
func (w *renewal) getChildStart(route *api.Route) []byte {
	if end := route.Partition.GetEnd(); len(end) > 0 && api.IsBeforeEnd(end, w.span.End) {
		return end
	}
	return nil
}
