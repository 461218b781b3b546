package client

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
	// releaseTimeout bounds a round, and so how long a partition without a leader
	// delays the releases on others.
	releaseTimeout = time.Second
	// flushPollInterval spaces the checks with which Close waits for a background round.
	flushPollInterval = 5 * time.Millisecond
	// maxReleaseCalls bounds the requests of one round. No pause follows a full round.
	maxReleaseCalls = 1024
	// maxPendingReleases bounds the memory of a releaser to about 4 MB, plus 200 bytes per
	// partition. It exceeds the 60,000 transactions that a node may have open. Further
	// aborts rely on their Finish, and on expiry.
	maxPendingReleases = 1 << 16
	// unpinSpacing is the time per partition by which a snapshot's repeated Unpins are delayed, and then
	// spaced. Nodes pace the one-way copies, behind which earlier ones would time out and send probes.
	unpinSpacing = 2 * time.Millisecond
)

// releaser follows the one-way Finish of each aborted transaction by a Release, which it
// repeats until a leader acknowledges it. It sends one request per partition and round, and
// its task runs only while it has work. See journal/client.md.
//
// A second one repeats the Unpin of each closed snapshot, which thus delays no Release.
type releaser struct {
	client *Client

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
}

func newSpanKey(span *api.Descriptor) spanKey {
	return spanKey{span.Id, span.RangeGeneration, string(span.End)}
}

// pendingRelease is an aborted transaction that may have contexts on a span, or a closed
// snapshot that may have pins there.
type pendingRelease struct {
	id TransactionID
	// snapshotID is 0 for a transaction.
	snapshotID uint64
	// No round before the monotonic time startTime sends it.
	startTime time.Duration
	// The contexts or pins have expired by the monotonic time deadline.
	deadline   time.Duration
	needsFence bool
	// abortReceipt is that of api.Outcome.
	abortReceipt uint64
}

// releaseBatch is the content of one Release or Unpin.
type releaseBatch struct {
	span     *api.Descriptor
	releases []pendingRelease
}

func (t *Txn) newRelease(needsFence bool) pendingRelease {
	return pendingRelease{id: t.id, deadline: max(t.deadline, t.client.platform.GetMonotonicTime()) + api.IdleTimeout, needsFence: needsFence}
}

// addRelease does not block.
func (r *releaser) addRelease(span *api.Descriptor, release pendingRelease) {
	r.mutex.Lock()
	r.enqueueLocked(span, release)
	wasRunning := r.isRunning
	r.isRunning = true
	r.mutex.Unlock()
	if !wasRunning {
		r.client.platform.Go(r.runRounds)
	}
}

// enqueueLocked adds releases to the open batch of span, as far as maxPendingReleases permits.
func (r *releaser) enqueueLocked(span *api.Descriptor, releases ...pendingRelease) {
	key := newSpanKey(span)
	for _, release := range releases[:min(len(releases), maxPendingReleases-r.pendingCount)] {
		batch := r.openBatches[key]
		if batch == nil || len(batch.releases) == api.MaxReleaseIDs || release.snapshotID != 0 {
			batch = &releaseBatch{span: span}
			r.queue, r.openBatches[key] = append(r.queue, batch), batch
		}
		batch.releases = append(batch.releases, release)
		r.pendingCount++
	}
}

// runRounds runs until nothing is pending.
func (r *releaser) runRounds() {
	c := r.client
	for delay := releaseInterval; c.platform.Sleep(c.background, delay) == nil; {
		now := c.platform.GetMonotonicTime()
		batches := r.takeBatches(now, now)
		if r.stopIfIdle() {
			return
		}
		r.sendBatches(batches, now+releaseTimeout)
		if delay = releaseInterval; len(batches) == maxReleaseCalls {
			delay = 0
		}
	}
}

// flushReleases runs rounds without their pause, until nothing is pending or deadline has passed.
func (r *releaser) flushReleases(deadline time.Duration) {
	c := r.client
	for now := c.platform.GetMonotonicTime(); now < deadline && c.router.CheckUsable(c.background) == nil; now = c.platform.GetMonotonicTime() {
		if r.sendBatches(r.takeBatches(now, math.MaxInt64), deadline); !r.hasPending() || c.platform.Sleep(c.background, flushPollInterval) != nil {
			return
		}
	}
}

func (r *releaser) hasPending() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pendingCount > 0
}

// stopIfIdle marks the task as ended if nothing is pending.
func (r *releaser) stopIfIdle() (isStopped bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRunning = r.pendingCount > 0
	return !r.isRunning
}

// takeBatches removes the batches of a round from the queue, as far as they start by maxStartTime.
// It takes none of an unavailable partition, which would delay the round.
func (r *releaser) takeBatches(now, maxStartTime time.Duration) (batches []*releaseBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = slices.DeleteFunc(r.queue, func(batch *releaseBatch) bool {
		r.pendingCount -= batch.removeExpired(now)
		if len(batch.releases) > 0 {
			if len(batches) == maxReleaseCalls || batch.releases[0].startTime > maxStartTime || r.client.router.IsUnavailable(batch.span.Id) {
				return false
			}
			batches = append(batches, batch)
		}
		if key := newSpanKey(batch.span); r.openBatches[key] == batch {
			delete(r.openBatches, key)
		}
		return true
	})
	return batches
}

func (b *releaseBatch) removeExpired(now time.Duration) (removedCount int) {
	previousCount := len(b.releases)
	b.releases = slices.DeleteFunc(b.releases, func(release pendingRelease) bool { return now >= release.deadline })
	return previousCount - len(b.releases)
}

func (b *releaseBatch) newRequest() *api.Request {
	request := &api.Request{PartitionId: b.span.Id, RangeGeneration: b.span.RangeGeneration}
	if snapshotID := b.releases[0].snapshotID; snapshotID != 0 {
		request.Body = newUnpinRequest(snapshotID).Body
		return request
	}
	body := &api.Release{}
	var fencedReceipts []uint64
	for index := range b.releases {
		if release := &b.releases[index]; release.needsFence {
			body.FencedIds, fencedReceipts = append(body.FencedIds, release.id[:]), append(fencedReceipts, release.abortReceipt)
		} else {
			body.TransactionIds, body.AbortReceipts = append(body.TransactionIds, release.id[:]), append(body.AbortReceipts, release.abortReceipt)
		}
	}
	body.AbortReceipts = append(body.AbortReceipts, fencedReceipts...)
	request.Body = &api.Request_Release{Release: body}
	return request
}

// sendBatches runs one round.
func (r *releaser) sendBatches(batches []*releaseBatch, deadline time.Duration) {
	if len(batches) == 0 {
		return
	}
	c := r.client
	calls := c.router.NewBatch()
	defer calls.Close()
	for _, batch := range batches {
		calls.Start(&router.Call{Request: batch.newRequest(), Deadline: deadline, Owner: batch})
	}
	for !calls.IsEmpty() {
		call, err := calls.Wait(c.background)
		if err != nil {
			return
		}
		batch := call.Owner.(*releaseBatch)
		// Any other error, such as that of an older node, would recur.
		var remainingSpans []*api.Descriptor
		if errors.Is(call.Err, router.ErrDeadline) {
			remainingSpans = []*api.Descriptor{batch.span}
		} else if router.GetErrorCode(call.Err) == api.ErrorCode_ERROR_CODE_RANGE_CHANGED {
			remainingSpans = r.listParts(batch.span, deadline)
		}
		r.finishBatch(batch, remainingSpans)
	}
}

// listParts returns the spans that cover a span after its split, or else that span.
func (r *releaser) listParts(span *api.Descriptor, deadline time.Duration) []*api.Descriptor {
	c := r.client
	parts, err := c.router.LookupRange(c.background, span.Start, span.End, min(deadline, c.platform.GetMonotonicTime()+childLookupTimeout))
	if err != nil {
		return []*api.Descriptor{span}
	}
	return parts
}

// finishBatch queues the releases of batch again, for each of remainingSpans.
func (r *releaser) finishBatch(batch *releaseBatch, remainingSpans []*api.Descriptor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCount -= len(batch.releases)
	for _, span := range remainingSpans {
		r.enqueueLocked(span, batch.releases...)
	}
}
