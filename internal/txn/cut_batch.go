package txn

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// This file assigns snapshots to the attempts of cut.go. Those of one range share an attempt.

const (
	// cutFormatVersion is the first whose leaders know api.Cut.
	cutFormatVersion = 3
	// pinCallTimeout ends the attempts for a client that has stopped resending its pin.
	pinCallTimeout = 10 * time.Second
	// missingPinTimeout is how long a client may take to pin a partition that has returned from an outage.
	missingPinTimeout = 3 * pinCallTimeout
	// maxBatchCount bounds the snapshots of an attempt, and so the size of its requests.
	maxBatchCount = 64
)

// snapshotCut is one snapshot's need for a cut.
type snapshotCut struct {
	snapshotID uint64
	// expiryTime is when the snapshot's first pins time out.
	expiryTime time.Duration
	// firstMissTime and lastMissTime span the latest series of surveys that have lacked a pin.
	firstMissTime, lastMissTime time.Duration
	// call is the latest copy of the pin. It is set exactly while a coordinator has the snapshot.
	call Call
	// timestamp is the cut, or 0.
	timestamp int64
}

func (c *snapshotCut) respond(response *api.Response) {
	c.call.Respond(response)
	c.call = nil
}

// recordMissingPin reports whether that pin has expired, and is not merely late.
func (c *snapshotCut) recordMissingPin(now time.Duration) (hasExpired bool) {
	if c.lastMissTime == 0 || now-c.lastMissTime >= pinCallTimeout {
		c.firstMissTime = now
	}
	c.lastMissTime = now
	return now >= max(c.expiryTime, c.firstMissTime+missingPinTimeout)
}

// completePin answers a pin that is applied, and whose prepared writers have ended.
func (m *Manager) completePin(call Call) {
	pin, bounds, state := call.GetRequest().GetPin(), call.GetRequest().PinRange, m.partition.State
	// A client of format version 1 does not name its range.
	if bounds == nil || m.replica.GetFormatVersion() < cutFormatVersion {
		m.respondToPin(call)
		return
	}
	start, end := state.Partition.ClampRange(bounds.Start, bounds.End)
	isCoordinator := bytes.Equal(end, bounds.End) && api.IsBeforeEnd(start, end)
	if !isCoordinator || bytes.Equal(start, bounds.Start) && len(m.listPreparedWriters(newPinScope(call.GetRequest(), state.Clock))) == 0 {
		m.respondToPin(call)
		return
	}
	cut := m.cutsBySnapshotID[pin.SnapshotId]
	if cut == nil {
		cut = &snapshotCut{snapshotID: pin.SnapshotId, expiryTime: m.Loop.Now() + time.Duration(pin.TimeoutMs)*time.Millisecond}
		m.cutsBySnapshotID[pin.SnapshotId] = cut
	}
	previous := cut.call
	switch cut.call = call; {
	case cut.timestamp != 0:
		cut.respond(&api.Response{Timestamp: cut.timestamp})
	case previous != nil:
		previous.Respond(nil)
	default:
		m.assignCoordinator(cut, bounds)
	}
}

func (m *Manager) assignCoordinator(cut *snapshotCut, bounds *api.RangeRead) {
	for _, k := range m.coordinators {
		if bytes.Equal(k.bounds.Start, bounds.Start) && bytes.Equal(k.bounds.End, bounds.End) {
			k.waiting = append(k.waiting, cut)
			return
		}
	}
	k := &cutCoordinator{Manager: m, bounds: bounds, waiting: []*snapshotCut{cut}, surveyed: make(map[uint64]*cutTarget)}
	m.coordinators = append(m.coordinators, k)
	k.startAttempt()
}

// sweepCuts forgets the cuts of closed snapshots.
func (m *Manager) sweepCuts() {
	maps.DeleteFunc(m.holds.surveyTimes, func(_ uint64, surveyTime time.Duration) bool { return m.Loop.Now()-surveyTime >= maxSwitchDelay })
	maps.DeleteFunc(m.cutsBySnapshotID, func(snapshotID uint64, cut *snapshotCut) bool {
		return cut.call == nil && m.partition.GetPin(snapshotID) == nil
	})
}

// closeCuts releases the holds on other partitions. The next leader makes new attempts.
func (m *Manager) closeCuts() {
	for _, k := range m.coordinators {
		k.endAttempt()
		k.yieldTurn(k.holdTurn)
	}
}

// fillBatch drops the abandoned snapshots, and reports whether any remain. It adds none to
// a batch, whose survey may be half done.
func (k *cutCoordinator) fillBatch() (hasSnapshots bool) {
	dropIfAbandoned := func(cut *snapshotCut) bool {
		if k.partition.GetPin(cut.snapshotID) == nil {
			cut.respond(newExpiredResponse(k.id, cut.snapshotID))
		} else if k.Loop.Now()-cut.call.GetArrivalTime() >= pinCallTimeout {
			cut.respond(nil)
		}
		return cut.call == nil
	}
	k.batch, k.waiting = slices.DeleteFunc(k.batch, dropIfAbandoned), slices.DeleteFunc(k.waiting, dropIfAbandoned)
	if count := min(len(k.waiting), maxBatchCount); len(k.batch) == 0 {
		k.batch, k.waiting = slices.Clone(k.waiting[:count]), k.waiting[count:]
		clear(k.surveyed)
	}
	return len(k.batch) > 0
}

func (k *cutCoordinator) listBatchIDs() (snapshotIDs []uint64) {
	for _, cut := range k.batch {
		snapshotIDs = append(snapshotIDs, cut.snapshotID)
	}
	return snapshotIDs
}

// postponeUnpinned keeps a client that is slow to pin from delaying the others of its batch.
func (k *cutCoordinator) postponeUnpinned(surveyed []*cutTarget) {
	k.batch = slices.DeleteFunc(k.batch, func(cut *snapshotCut) bool {
		index := slices.IndexFunc(surveyed, func(target *cutTarget) bool { return slices.Contains(target.reply.UnpinnedIds, cut.snapshotID) })
		if index >= 0 && cut.recordMissingPin(k.Loop.Now()) {
			cut.respond(newExpiredResponse(surveyed[index].partition.Id, cut.snapshotID))
		} else if index >= 0 {
			k.waiting = append(k.waiting, cut)
		}
		return index >= 0
	})
}

func (k *cutCoordinator) completeBatch(timestamp int64) {
	for _, cut := range k.batch {
		cut.timestamp = timestamp
		cut.respond(&api.Response{Timestamp: timestamp})
	}
	k.batch = nil
	// This also resumes a switch that has waited for the cut.
	k.replica.ExpediteProposals()
}
