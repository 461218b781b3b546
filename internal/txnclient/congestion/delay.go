package congestion

import (
	"sync/atomic"
	"time"
)

const (
	// A probe follows once the slow responses exceed promptWeight times the prompt ones by minSlowScore.
	minSlowScore, promptWeight = 32, 4
	// minProbeInterval lets the calls that a new limit admits precede the next probe. idleProbeInterval follows the last one.
	minProbeInterval, idleProbeInterval = 10 * time.Millisecond, maxDelay
	// maxProbeDuration is the silence after which the limit is removed.
	maxProbeDuration = 10 * time.Second
	// baseLifetime is how long the base round trip lasts without a prompt response or a probe. A longer path replaces it before its pathVariation expires.
	baseLifetime = variationLifetime / 2
	// linkRoundTripLifetime is how long the link's round trip lasts after the next response that could confirm it is due.
	linkRoundTripLifetime = 2 * time.Second
)

// delayMonitor holds what the responses tell the task that probes. Its fields are hints, and need not change together.
type delayMonitor struct {
	// baseRoundTrip was measured at nearestID.
	baseRoundTrip atomic.Int64
	nearestID     atomic.Uint64
	slowScore     atomic.Int64
	// minSlowRoundTrip is the shortest of the consecutive slow responses, or 0 after a prompt one.
	minSlowRoundTrip atomic.Int64
	// baseExpiryTime is baseLifetime after the first of those responses, or after the latest probe.
	baseExpiryTime atomic.Int64
	// slowPartitionID is the partition of a recent slow response.
	slowPartitionID atomic.Uint64
	isProbing       atomic.Bool
	// linkRoundTrip is that of the latest probe, or of any shorter response since.
	linkRoundTrip atomic.Int64
	// linkConfirmationTime is that of the latest probe or slow response before linkRoundTrip expired.
	linkConfirmationTime atomic.Int64
	// completedCount and abandonedCount are the numbers of exchanges that have ended with and without their responses since the latest probe was sent.
	completedCount, abandonedCount atomic.Int64
	// variation belongs to the task that probes.
	variation pathVariation
}

func (m *delayMonitor) getBaseRoundTrip() time.Duration { return time.Duration(m.baseRoundTrip.Load()) }

func (m *delayMonitor) setBaseRoundTrip(nodeID uint64, roundTrip time.Duration) {
	m.baseRoundTrip.Store(int64(roundTrip))
	m.nearestID.Store(nodeID)
}

// GetLinkRoundTrip returns how long a request takes that waits for nothing in a node. It is 0 until most responses
// have been slow, and again if no probe or slow response has confirmed it shortly before the monotonic time now.
func (m *delayMonitor) GetLinkRoundTrip(now time.Duration) time.Duration {
	roundTrip := time.Duration(m.linkRoundTrip.Load())
	if roundTrip == 0 || !m.isProbing.Load() && now >= time.Duration(m.linkConfirmationTime.Load())+roundTrip+linkRoundTripLifetime {
		return 0
	}
	return roundTrip
}

// RecordResponse takes the round trip of a request that had one copy. A prompt response usually writes nothing.
func (w *Window) RecordResponse(nodeID, partitionID uint64, roundTrip time.Duration) {
	if int64(roundTrip) < w.linkRoundTrip.Load() {
		w.linkRoundTrip.Store(int64(roundTrip))
	}
	delay := roundTrip - w.getBaseRoundTrip()
	if delay < 0 {
		w.setBaseRoundTrip(nodeID, roundTrip)
	}
	if delay <= targetDelay {
		if score := w.slowScore.Load(); score > 0 {
			w.slowScore.Store(max(min(score, minSlowScore)-promptWeight, 0))
		}
		if w.minSlowRoundTrip.Load() != 0 {
			w.minSlowRoundTrip.Store(0)
		}
		return
	}
	now := w.platform.GetMonotonicTime()
	if w.GetLinkRoundTrip(now) != 0 {
		w.linkConfirmationTime.Store(int64(now))
	} else {
		// The response may have waited for a lock, so only a probe sets an expired round trip again.
		w.linkRoundTrip.Store(0)
	}
	w.raiseExpiredBase(nodeID, roundTrip, now)
	w.slowPartitionID.Store(partitionID)
	if w.slowScore.Add(1) >= minSlowScore && w.exchangeCount.Load() > minLimit && !w.isProbing.Load() && w.isProbing.CompareAndSwap(false, true) {
		w.platform.Go(w.runProbes)
	}
}

// raiseExpiredBase takes a slow response. Without a probe for baseLifetime, the client has had too few
// exchanges for a queue of its own, so the shortest of the slow responses is the round trip of a longer path.
func (w *Window) raiseExpiredBase(nodeID uint64, roundTrip, now time.Duration) {
	minRoundTrip := time.Duration(w.minSlowRoundTrip.Load())
	switch {
	case minRoundTrip == 0:
		w.baseExpiryTime.Store(int64(now + baseLifetime))
		w.minSlowRoundTrip.Store(int64(roundTrip))
	case !w.isProbing.Load() && now >= time.Duration(w.baseExpiryTime.Load()):
		w.setBaseRoundTrip(nodeID, min(minRoundTrip, roundTrip))
		w.minSlowRoundTrip.Store(0)
		w.slowScore.Store(0)
	case roundTrip < minRoundTrip:
		w.minSlowRoundTrip.Store(int64(roundTrip))
	}
}

// RecordCompletion takes an exchange that has got all its responses.
func (w *Window) RecordCompletion() {
	if w.isProbing.Load() {
		w.completedCount.Add(1)
	}
}

// RecordAbandonment takes an exchange whose caller has stopped waiting for its responses, usually at its deadline.
func (w *Window) RecordAbandonment() {
	if w.isProbing.Load() {
		w.abandonedCount.Add(1)
	}
}

// runProbes adjusts the limit until there is no queue, no tolerated delay and no waiting call.
func (w *Window) runProbes() {
	for control := (limitController{limit: noLimit}); ; {
		result, isAnswered := w.probeNodes()
		if !isAnswered {
			break
		}
		now := w.platform.GetMonotonicTime()
		w.linkConfirmationTime.Store(int64(now))
		w.linkRoundTrip.Store(int64(result.roundTrip))
		w.variation.expireIfHarmful(w.completedCount.Load(), w.abandonedCount.Load(), now)
		w.setBaseRoundTrip(result.nodeID, control.recordProbe(result, w.getBaseRoundTrip(), w.queue.length.Load() > 0, &w.variation, now))
		w.setLimit(control.limit)
		if control != (limitController{limit: noLimit}) {
			w.waitForLimit(result.roundTrip)
			continue
		}
		// A tolerated delay can grow beyond the deadlines, and then no response would start the next probe.
		isTolerated := result.roundTrip-w.getBaseRoundTrip() > maxDelay && w.exchangeCount.Load() > minLimit
		if !isTolerated || w.platform.Sleep(w.background, idleProbeInterval) != nil {
			break
		}
	}
	w.setLimit(noLimit)
	_ = w.platform.Sleep(w.background, idleProbeInterval) // The task ends either way.
	w.slowScore.Store(0)
	w.baseExpiryTime.Store(int64(w.platform.GetMonotonicTime() + baseLifetime))
	w.isProbing.Store(false)
}

// waitForLimit returns once the exchanges are within the limit, so that the next probe measures its
// effect. Those that wait for a lock or a permit can exceed it for longer than roundTrip.
func (w *Window) waitForLimit(roundTrip time.Duration) {
	endTime := w.platform.GetMonotonicTime() + 2*roundTrip
	for w.platform.Sleep(w.background, minProbeInterval) == nil && w.exchangeCount.Load() > w.limit.Load() && w.platform.GetMonotonicTime() < endTime {
	}
}

// probeNodes waits for the first answer. It has none if the client is closed, or if all nodes have failed
// or stay silent. Without a limit, the queue would grow meanwhile, so a late answer first bounds its growth.
func (w *Window) probeNodes() (result probeResult, isAnswered bool) {
	mailbox := w.routes.NewMailbox()
	defer mailbox.Close()
	startCount := w.exchangeCount.Load()
	w.completedCount.Store(0)
	w.abandonedCount.Store(0)
	nearestID, partitionID := w.nearestID.Load(), w.slowPartitionID.Load()
	startTime := w.platform.GetMonotonicTime()
	dueTime, spreadTime := startTime+max(w.getBaseRoundTrip(), w.variation.getRoundTrip(startTime)), time.Duration(0)
	w.routes.ProbeNode(mailbox, nearestID, nearestID, partitionID)
	for now, pendingCount := startTime, 1; now < startTime+maxProbeDuration && w.routes.CheckUsable(w.background) == nil; now = w.platform.GetMonotonicTime() {
		if spreadTime == 0 && (now >= dueTime+targetDelay || pendingCount == 0) {
			spreadTime = now
			for _, nodeID := range w.routes.GetRoute(partitionID).Partition.ListReplicas() {
				if nodeID != nearestID {
					w.routes.ProbeNode(mailbox, nodeID, nodeID, partitionID)
					pendingCount++
				}
			}
		}
		wakeTime := startTime + maxProbeDuration
		switch {
		case pendingCount == 0:
			return result, false
		case spreadTime == 0:
			wakeTime = dueTime + targetDelay
		case now < dueTime+maxDelay:
			wakeTime = dueTime + maxDelay
		case w.limit.Load() == noLimit:
			w.setLimit(max(2*startCount, w.exchangeCount.Load()))
		}
		delivery, isDelivered := mailbox.Receive(w.background, wakeTime-now)
		if delivery.Response != nil {
			now = w.platform.GetMonotonicTime()
			result = probeResult{delivery.Tag, now - startTime, w.completedCount.Load()}
			if result.nodeID != nearestID {
				result.roundTrip = now - spreadTime
				result.completedCount = result.completedCount * int64(result.roundTrip) / int64(max(now-startTime, 1))
			}
			return result, true
		} else if isDelivered {
			pendingCount--
		}
	}
	return result, false
}
