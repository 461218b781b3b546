package txnclient

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// releaseInterval is the pause before each round, in which its batches fill.
	releaseInterval = 250 * time.Millisecond
	// ReleaseTimeout bounds a round, and so how long a partition without a leader
	// delays the releases on others.
	ReleaseTimeout = time.Second
	// maxLeasedBackoff bounds the delay of a repetition that the lease makes less urgent.
	maxLeasedBackoff = 8 * ReleaseTimeout
	// flushPollInterval spaces the checks with which Close waits for a background round.
	flushPollInterval = 5 * time.Millisecond
	// childLookupTimeout bounds how long the lookup of a split partition's children delays a round.
	childLookupTimeout = 200 * time.Millisecond
	// maxReleaseCalls bounds the requests of one round. No pause follows a full round.
	maxReleaseCalls = 1024
	// MaxPendingReleases bounds the memory of a Releaser to about 4 MB, plus 200 bytes per
	// partition. It exceeds the 60,000 transactions that a node may have open. Further
	// aborts rely on their Finish, and on expiry.
	MaxPendingReleases = 1 << 16
	// unpinSpacing is the time per partition by which a snapshot's repeated Unpins are delayed, and then
	// spaced. Nodes pace the one-way copies, behind which earlier ones would time out and send probes.
	unpinSpacing = 2 * time.Millisecond
)

// Releaser follows the one-way Finish of each aborted transaction by a Release, which it
// repeats until a leader acknowledges it. It sends one request per partition and round, and
// its task runs only while it has work. See journal/client.md.
//
// A second one repeats the Unpin of each closed snapshot, which thus delays no Release.
type Releaser struct {
	cluster Cluster

	mutex sync.Mutex
	// queue holds the batches that no round is sending, oldest first.
	queue []*releaseBatch
	// openBatches holds those of them that accept further releases.
	openBatches map[spanKey]*releaseBatch
	// pendingCount is the number of releases in queue and in the current round.
	pendingCount int
	isRunning    bool
}

// spanKey identifies a span by value, since each detached call has its own copies.
type spanKey struct {
	partitionID, rangeGeneration uint64
	end                          string
	isLeased                     bool
}

func newSpanKey(span *api.Descriptor, release Release) spanKey {
	return spanKey{span.Id, span.RangeGeneration, string(span.End), release.IsLeased}
}

// Release is an aborted transaction that may have contexts on a span, or a closed
// snapshot that may have pins there.
type Release struct {
	ID api.TransactionID
	// snapshotID is 0 for a transaction.
	snapshotID uint64
	// No round before the monotonic time startTime sends it.
	startTime time.Duration
	// The contexts or pins have expired by the monotonic time Deadline.
	Deadline time.Duration
	// NeedsAbortRecord is set if a first statement, or a pin, may still be in transit.
	NeedsAbortRecord bool
	// IsLeased is set if the lease ends an open context anyway.
	IsLeased bool
	// AbortReceipt is that of api.Outcome.
	AbortReceipt uint64
}

// releaseBatch is the content of one Release or Unpin.
type releaseBatch struct {
	span     *api.Descriptor
	releases []Release
	// key is that in Releaser.openBatches.
	key spanKey
	// After an unanswered round, the next waits until retryTime or a leader that unansweredRoute lacks.
	backoff, retryTime time.Duration
	unansweredRoute    *api.Route
}

// NewReleaser returns an idle Releaser.
func NewReleaser(cluster Cluster) *Releaser {
	return &Releaser{cluster: cluster, openBatches: map[spanKey]*releaseBatch{}}
}

// ReleasePins sends an Unpin to the partitions of pins, and repeats it. It does not block.
func (r *Releaser) ReleasePins(pins *Pins) {
	unpin, now := newUnpinRequest(pins.SnapshotID), r.cluster.Platform.GetMonotonicTime()
	unpin.FencesPins = !pins.IsAnswered()
	for index, span := range pins.Spans {
		r.cluster.Router.SendOneWayToRange(span.Start, span.End, unpin)
		r.AddRelease(span, Release{
			snapshotID: pins.SnapshotID, startTime: now + time.Duration(len(pins.Spans)+index)*unpinSpacing, Deadline: now + pins.Timeout,
			NeedsAbortRecord: unpin.FencesPins,
		})
	}
}

func newUnpinRequest(snapshotID uint64) *api.Request {
	return &api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: snapshotID}}}
}

// IsIdle reports whether the task has ended, and nothing is retained.
func (r *Releaser) IsIdle() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isRunning && r.pendingCount+len(r.queue)+len(r.openBatches) == 0
}

// AddRelease queues release for the partitions of span. It does not block.
func (r *Releaser) AddRelease(span *api.Descriptor, release Release) {
	r.mutex.Lock()
	r.enqueueLocked(span, release)
	wasRunning := r.isRunning
	r.isRunning = true
	r.mutex.Unlock()
	if !wasRunning {
		r.cluster.Platform.Go(r.runRounds)
	}
}

// enqueueLocked adds releases to the open batch of span, as far as MaxPendingReleases permits.
func (r *Releaser) enqueueLocked(span *api.Descriptor, releases ...Release) {
	for _, release := range releases[:min(len(releases), MaxPendingReleases-r.pendingCount)] {
		key := newSpanKey(span, release)
		batch := r.openBatches[key]
		if batch == nil || len(batch.releases) == api.MaxReleaseIDs || release.snapshotID != 0 {
			batch = &releaseBatch{span: span, key: key}
			r.queue, r.openBatches[key] = append(r.queue, batch), batch
		}
		batch.releases = append(batch.releases, release)
		r.pendingCount++
	}
}

// runRounds runs until nothing is pending.
func (r *Releaser) runRounds() {
	c := r.cluster
	for delay := releaseInterval; c.Platform.Sleep(c.Background, delay) == nil; {
		now := c.Platform.GetMonotonicTime()
		batches := r.takeBatches(now, now)
		if r.stopIfIdle() {
			return
		}
		r.sendBatches(batches, now+ReleaseTimeout)
		if delay = releaseInterval; len(batches) == maxReleaseCalls {
			delay = 0
		}
	}
}

// FlushReleases runs rounds without their pause, until nothing is pending or deadline has passed.
func (r *Releaser) FlushReleases(deadline time.Duration) {
	c := r.cluster
	for now := c.Platform.GetMonotonicTime(); now < deadline && c.Router.CheckUsable(c.Background) == nil; now = c.Platform.GetMonotonicTime() {
		if r.sendBatches(r.takeBatches(now, math.MaxInt64), deadline); !r.hasPending() || c.Platform.Sleep(c.Background, flushPollInterval) != nil {
			return
		}
	}
}

func (r *Releaser) hasPending() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pendingCount > 0
}

// stopIfIdle marks the task as ended if nothing is pending.
func (r *Releaser) stopIfIdle() (isStopped bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRunning = r.pendingCount > 0
	return !r.isRunning
}

// takeBatches removes the batches of a round from the queue, as far as they start by maxStartTime.
// It takes none of an unavailable partition, which would delay the round.
func (r *Releaser) takeBatches(now, maxStartTime time.Duration) (batches []*releaseBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = slices.DeleteFunc(r.queue, func(batch *releaseBatch) bool {
		r.pendingCount -= batch.removeExpired(now)
		if len(batch.releases) > 0 {
			isBackingOff := batch.retryTime > maxStartTime && !hasNewLeader(r.cluster.Router.GetRoute(batch.span.Id), batch.unansweredRoute)
			if len(batches) == maxReleaseCalls || isBackingOff || batch.releases[0].startTime > maxStartTime || r.cluster.Router.IsUnavailable(batch.span.Id) {
				return false
			}
			batches = append(batches, batch)
		}
		if r.openBatches[batch.key] == batch {
			delete(r.openBatches, batch.key)
		}
		return true
	})
	return batches
}

// hasNewLeader also holds if the election of the previous route's term has ended since.
func hasNewLeader(route, previous *api.Route) bool {
	return route.Term > previous.GetTerm() || route.LeaderId != 0 && previous.GetLeaderId() == 0
}

func (b *releaseBatch) removeExpired(now time.Duration) (removedCount int) {
	previousCount := len(b.releases)
	b.releases = slices.DeleteFunc(b.releases, func(release Release) bool { return now >= release.Deadline })
	return previousCount - len(b.releases)
}

func (b *releaseBatch) newRequest() *api.Request {
	request := &api.Request{PartitionId: b.span.Id, RangeGeneration: b.span.RangeGeneration}
	if snapshotID := b.releases[0].snapshotID; snapshotID != 0 {
		request.Body, request.FencesPins = newUnpinRequest(snapshotID).Body, b.releases[0].NeedsAbortRecord
		return request
	}
	body := &api.Release{}
	var recordReceipts []uint64
	for index := range b.releases {
		if release := &b.releases[index]; release.NeedsAbortRecord {
			body.FencedIds, recordReceipts = append(body.FencedIds, release.ID[:]), append(recordReceipts, release.AbortReceipt)
		} else {
			body.TransactionIds, body.AbortReceipts = append(body.TransactionIds, release.ID[:]), append(body.AbortReceipts, release.AbortReceipt)
		}
	}
	body.AbortReceipts = append(body.AbortReceipts, recordReceipts...)
	request.Body = &api.Request_Release{Release: body}
	return request
}

// sendBatches runs one round.
func (r *Releaser) sendBatches(batches []*releaseBatch, deadline time.Duration) {
	if len(batches) == 0 {
		return
	}
	c := r.cluster
	calls := c.Router.NewBatch()
	defer calls.Close()
	for _, batch := range batches {
		batch.unansweredRoute = c.Router.GetRoute(batch.span.Id)
		calls.Start(&router.Call{Request: batch.newRequest(), Deadline: deadline, Owner: batch})
	}
	for !calls.IsEmpty() {
		call, err := calls.Wait(c.Background)
		if err != nil {
			return
		}
		batch := call.Owner.(*releaseBatch)
		// Any other error, such as that of an older node, would recur.
		var remainingSpans []*api.Descriptor
		if errors.Is(call.Err, router.ErrDeadline) && batch.key.isLeased {
			r.postponeBatch(batch)
			continue
		} else if errors.Is(call.Err, router.ErrDeadline) {
			remainingSpans = []*api.Descriptor{batch.span}
		} else if router.GetErrorCode(call.Err) == api.ErrorCode_ERROR_CODE_RANGE_CHANGED {
			remainingSpans = r.listParts(batch.span, deadline)
		}
		r.finishBatch(batch, remainingSpans)
	}
}

// listParts returns the spans that cover a span after its split, or else that span.
func (r *Releaser) listParts(span *api.Descriptor, deadline time.Duration) []*api.Descriptor {
	c := r.cluster
	parts, err := c.Router.LookupRange(c.Background, span.Start, span.End, min(deadline, c.Platform.GetMonotonicTime()+childLookupTimeout))
	if err != nil {
		return []*api.Descriptor{span}
	}
	return parts
}

// postponeBatch queues batch again with a longer backoff. Its repetitions would otherwise sustain
// the overload that has left it unanswered.
func (r *Releaser) postponeBatch(batch *releaseBatch) {
	batch.backoff = min(2*max(batch.backoff, ReleaseTimeout), maxLeasedBackoff)
	batch.retryTime = r.cluster.Platform.GetMonotonicTime() + batch.backoff
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = append(r.queue, batch)
}

// finishBatch queues the releases of batch again, for each of remainingSpans.
func (r *Releaser) finishBatch(batch *releaseBatch, remainingSpans []*api.Descriptor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCount -= len(batch.releases)
	for _, span := range remainingSpans {
		r.enqueueLocked(span, batch.releases...)
	}
}
