package txn

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A cut is a timestamp that divides the commits of a snapshot's range at one real instant,
// whatever the clocks. The partition with the end of the range coordinates it, and returns
// it in response to its pin:
//
//  1. Survey: every partition that the later steps need answers, so that a known outage
//     delays no commit.
//  2. Hold: every partition of the range stops giving out timestamps, and reports its clock.
//     The cut's instant is when the last one does.
//  3. The other participants of prepared writers report their clocks, since those
//     transactions may be acknowledged already.
//  4. Release: every partition logs the highest clock, and confirms that it has held until then.
//
// Invariant: a commit that was acknowledged before that instant is at or below the cut, and one
// that begins after it is above.

const (
	// cutFormatVersion is the first whose leaders know api.Cut.
	cutFormatVersion = 3
	// minHoldTimeout bounds the delay of commits if a node fails during a cut. It grows by
	// holdTimeoutPerPartition, and doubles up to maxTimeoutShift times after attempts that it ended.
	minHoldTimeout          = 100 * time.Millisecond
	holdTimeoutPerPartition = 20 * time.Microsecond
	maxTimeoutShift         = 4
	// maxRoundTimeout is how long Replica.CallPartitionVia awaits an answer.
	maxRoundTimeout = 5 * time.Second
	// pinCallTimeout ends the attempts for a client that has stopped resending its pin.
	pinCallTimeout = 10 * time.Second
	// cutSendCount bounds the requests of one callback.
	cutSendCount = 256
)

// cutCoordinator makes the cut of one snapshot.
type cutCoordinator struct {
	*Manager
	snapshotID uint64
	bounds     *api.RangeRead
	// expiryTime is when the snapshot's first pins time out.
	expiryTime time.Duration
	// call is the latest copy of the pin, and nil unless attempts are in progress.
	call Call
	// timestamp is the cut, or 0.
	timestamp int64

	// failureCount counts the attempts that failed after their survey, and timeoutCount those
	// that outlasted their holds. retryCount includes the failed surveys.
	failureCount, timeoutCount, retryCount uint32
	// surveyed holds the partitions that have accepted a survey since the last failure.
	surveyed map[uint64]*cutTarget
	// attemptID identifies the latest attempt, and held lists the partitions that it may hold.
	attemptID     uint64
	held          []*cutTarget
	holdStartTime time.Duration
	// roundID changes when a round ends.
	roundID int
}

// cutTarget is a partition that a cut needs.
type cutTarget struct {
	partition *api.Descriptor
	// transactionIDs are those whose records a read of the clock asks for.
	transactionIDs [][]byte
	// reply is the latest, and nodeID the node that delivered it.
	reply  *api.CutReply
	nodeID uint64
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
	k := m.cutsBySnapshotID[pin.SnapshotId]
	if k == nil {
		k = &cutCoordinator{
			Manager: m, snapshotID: pin.SnapshotId, bounds: bounds, surveyed: make(map[uint64]*cutTarget),
			expiryTime: m.Loop.Now() + time.Duration(pin.TimeoutMs)*time.Millisecond,
		}
		m.cutsBySnapshotID[pin.SnapshotId] = k
	}
	previous := k.call
	switch k.call = call; {
	case k.timestamp != 0:
		k.finish(&api.Response{Timestamp: k.timestamp})
	case previous != nil:
		previous.Respond(nil)
	default:
		k.startAttempt()
	}
}

// sweepCuts forgets the cuts of closed snapshots.
func (m *Manager) sweepCuts() {
	maps.DeleteFunc(m.holds.surveyTimes, func(_ uint64, surveyTime time.Duration) bool { return m.Loop.Now()-surveyTime >= maxSwitchDelay })
	maps.DeleteFunc(m.cutsBySnapshotID, func(snapshotID uint64, k *cutCoordinator) bool {
		return k.call == nil && m.partition.GetPin(snapshotID) == nil
	})
}

// closeCuts releases the holds on other partitions. The next leader makes new attempts.
func (m *Manager) closeCuts() {
	for _, snapshotID := range slices.Sorted(maps.Keys(m.cutsBySnapshotID)) {
		k := m.cutsBySnapshotID[snapshotID]
		k.endAttempt()
		k.call = nil
	}
}

func (k *cutCoordinator) finish(response *api.Response) {
	k.call.Respond(response)
	k.call, k.held, k.surveyed = nil, nil, make(map[uint64]*cutTarget)
	// This also resumes a switch that has waited for the cut.
	k.replica.ExpediteProposals()
}

func (k *cutCoordinator) startAttempt() {
	switch {
	case k.call == nil || k.isFrozen:
	case k.partition.GetPin(k.snapshotID) == nil:
		k.finish(newExpiredResponse(k.id, k.snapshotID))
	case k.Loop.Now()-k.call.GetArrivalTime() >= pinCallTimeout:
		k.finish(nil)
	default:
		k.attemptID = k.Runtime.GetRandom()
		k.surveyRange()
	}
}

func (k *cutCoordinator) surveyRange() {
	var targets, unsurveyed []*cutTarget
	for _, partition := range k.listRangePartitions() {
		target := k.surveyed[partition.Id]
		if target == nil || target.partition.RangeGeneration != partition.RangeGeneration {
			target = &cutTarget{partition: partition}
			k.surveyed[partition.Id] = target
		}
		if target.reply.GetLacksPin() && k.Loop.Now() >= k.expiryTime {
			k.finish(newExpiredResponse(partition.Id, k.snapshotID))
			return
		}
		if targets = append(targets, target); !target.reply.GetAccepted() {
			target.nodeID, unsurveyed = 0, append(unsurveyed, target)
		}
	}
	if len(targets) == 0 {
		k.retry()
		return
	}
	k.runRound(api.CutStep_CUT_STEP_SURVEY, 0, unsurveyed, func() {
		clear(k.surveyed)
		k.readWriterClocks(targets, make(map[writerRecord]bool), 1, func(int64) { k.holdRange(targets) })
	})
}

// listRangePartitions returns nil unless the known partitions cover the range.
func (k *cutCoordinator) listRangePartitions() (partitions []*api.Descriptor) {
	own, key := k.partition.State.Partition, k.bounds.Start
	if !own.ContainsKey(key) {
		for _, route := range k.replica.ListRoutes(key, own.Start) {
			if route.Partition.ContainsKey(key) && len(route.Partition.End) > 0 {
				partitions, key = append(partitions, route.Partition), route.Partition.End
			}
		}
	}
	if !own.ContainsKey(key) {
		return nil
	}
	return append(partitions, own)
}

// writerRecord names a transaction's prepare record on one partition.
type writerRecord struct {
	partitionID   uint64
	transactionID string
}

// readWriterClocks calls next with the highest of clock, those of answered, and those of their writers'
// participants. It follows the lists in all records, since only a split's parent may list its child.
func (k *cutCoordinator) readWriterClocks(answered []*cutTarget, isRead map[writerRecord]bool, clock int64, next func(clock int64)) {
	for _, target := range answered {
		clock = max(clock, target.reply.Clock)
		for _, writer := range target.reply.Writers {
			isRead[writerRecord{target.partition.Id, string(writer.TransactionId)}] = true
		}
	}
	var unread []*cutTarget
	unreadByID := make(map[uint64]*cutTarget)
	for _, target := range answered {
		for _, writer := range target.reply.Writers {
			for _, partitionID := range writer.Participants {
				record := writerRecord{partitionID, string(writer.TransactionId)}
				if isRead[record] {
					continue
				}
				if isRead[record] = true; unreadByID[partitionID] == nil {
					unreadByID[partitionID] = &cutTarget{partition: &api.Descriptor{Id: partitionID}}
					unread = append(unread, unreadByID[partitionID])
				}
				unreadByID[partitionID].transactionIDs = append(unreadByID[partitionID].transactionIDs, writer.TransactionId)
			}
		}
	}
	// No partition is outside a range of all keys.
	if len(unread) == 0 || len(k.bounds.Start)+len(k.bounds.End) == 0 {
		next(clock)
		return
	}
	k.runRound(api.CutStep_CUT_STEP_READ_CLOCK, 0, unread, func() { k.readWriterClocks(unread, isRead, clock, next) })
}

func (k *cutCoordinator) holdRange(surveyed []*cutTarget) {
	// A late reply to the survey must not replace one to the hold.
	for _, target := range surveyed {
		k.held = append(k.held, &cutTarget{partition: target.partition, nodeID: target.nodeID})
	}
	k.holdStartTime = k.Loop.Now()
	k.runRound(api.CutStep_CUT_STEP_HOLD, 0, k.held, func() {
		k.readWriterClocks(k.held, make(map[writerRecord]bool), 1, func(timestamp int64) {
			k.runRound(api.CutStep_CUT_STEP_RELEASE, timestamp, k.held, func() {
				k.timestamp = timestamp
				k.finish(&api.Response{Timestamp: timestamp})
			})
		})
	})
}

func (k *cutCoordinator) getHoldTimeout() time.Duration {
	return (minHoldTimeout + time.Duration(len(k.held))*holdTimeoutPerPartition) << min(k.timeoutCount, maxTimeoutShift)
}

// runRound calls next once all targets have accepted step. A refusal or a timeout fails the attempt,
// but a survey first collects the other replies.
func (k *cutCoordinator) runRound(step api.CutStep, timestamp int64, targets []*cutTarget, next func()) {
	if k.roundID++; len(targets) == 0 {
		next()
		return
	}
	roundID, pendingCount := k.roundID, len(targets)
	timeout := (2*minHoldTimeout + 5*time.Duration(len(targets))*holdTimeoutPerPartition) << min(k.timeoutCount, maxTimeoutShift)
	k.Loop.After(min(timeout, maxRoundTimeout), func() {
		if k.roundID == roundID {
			// A survey's replies also count if they are late.
			if step == api.CutStep_CUT_STEP_READ_CLOCK && k.held == nil {
				k.timeoutCount++
			}
			k.retry()
		}
	})
	k.sendStep(step, timestamp, targets, func(reply *api.CutReply) {
		if k.roundID != roundID {
			return
		}
		if pendingCount--; !reply.Accepted {
			next = k.retry
		}
		if pendingCount == 0 || !reply.Accepted && k.held != nil {
			next()
		}
	})
}

// sendStep stores each target's first reply, and then calls answered, in a later callback.
func (k *cutCoordinator) sendStep(step api.CutStep, timestamp int64, targets []*cutTarget, answered func(*api.CutReply)) {
	attemptID, priority, holdTimeoutMs := k.attemptID, k.failureCount, api.ConvertToMilliseconds(k.getHoldTimeout())
	send := func(target *cutTarget) {
		request := &api.Cut{
			Step: step, SnapshotId: k.snapshotID, AttemptId: attemptID, RangeGeneration: target.partition.RangeGeneration,
			Priority: priority, HoldTimeoutMs: holdTimeoutMs, Timestamp: timestamp, TransactionIds: target.transactionIDs,
		}
		request.Start, request.End = target.partition.ClampRange(k.bounds.Start, k.bounds.End)
		isAnswered := false
		record := func(reply *api.CutReply, nodeID uint64) {
			if reply != nil && !isAnswered {
				isAnswered, target.reply, target.nodeID = true, reply, nodeID
				answered(reply)
			}
		}
		if target.partition.Id == k.id {
			k.handleCut(request, func(reply *api.CutReply) { k.Loop.Post(func() { record(reply, 0) }) })
			return
		}
		k.replica.CallPartitionVia(target.partition.Id, target.nodeID, &api.Request{Body: &api.Request_Cut{Cut: request}},
			func(response *api.Response, nodeID uint64) { record(response.CutReply, nodeID) })
	}
	for chunk := range slices.Chunk(targets, cutSendCount) {
		k.Loop.Post(func() {
			for _, target := range chunk {
				send(target)
			}
		})
	}
}

// endAttempt ends the current round, and releases the holds.
func (k *cutCoordinator) endAttempt() {
	k.roundID++
	k.sendStep(api.CutStep_CUT_STEP_RELEASE, 0, k.held, func(*api.CutReply) {})
	k.held = nil
}

// retry leaves the commits at least as much time as the failed attempt took from them.
func (k *cutCoordinator) retry() {
	delay := min(time.Millisecond<<min(k.retryCount, 7), retryInterval)
	delay += time.Duration(k.Runtime.GetRandom() % uint64(delay))
	if k.retryCount++; k.held != nil {
		duration := k.Loop.Now() - k.holdStartTime
		if k.failureCount++; duration >= k.getHoldTimeout() {
			k.timeoutCount++
		}
		delay += duration
	}
	k.endAttempt()
	k.Loop.After(delay, k.startAttempt)
}
