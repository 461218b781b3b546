package txn

import (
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
	// minHoldTimeout bounds the delay of commits if a node fails during a cut. It grows by
	// holdTimeoutPerPartition, and doubles up to maxTimeoutShift times after attempts that it ended.
	minHoldTimeout          = 100 * time.Millisecond
	holdTimeoutPerPartition = 20 * time.Microsecond
	maxTimeoutShift         = 4
	// roundTimePerPartition is what a round may take for each of its targets.
	roundTimePerPartition = 100 * time.Microsecond
	// maxRoundTimeout is how long Replica.CallPartitionVia awaits an answer.
	maxRoundTimeout = 5 * time.Second
	// wideCutCount is the number of partitions from which the attempts of a loop take turns.
	// Their messages would otherwise delay each other beyond their holds' timeouts.
	wideCutCount = 16
	// cutSendCount bounds the requests of one callback.
	cutSendCount = 256
)

// cutCoordinator makes the cuts of one range, for as long as snapshots wait for one.
type cutCoordinator struct {
	*Manager
	bounds *api.RangeRead
	// batch holds the snapshots of the current survey or attempt, and waiting the others.
	batch, waiting []*snapshotCut

	// failureCount counts the attempts that failed after their survey, and timeoutCount those
	// that outlasted their holds. retryCount includes the failed surveys.
	failureCount, timeoutCount, retryCount uint32
	// surveyed holds the partitions that have accepted a survey since the last failure.
	surveyed map[uint64]*cutTarget
	// attemptID identifies the latest attempt, and held lists the partitions that it may hold.
	attemptID     uint64
	held          []*cutTarget
	holdStartTime time.Duration
	// holdTurn is that of the latest hold.
	holdTurn *cutTurn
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

func (k *cutCoordinator) startAttempt() {
	if k.isFrozen || !k.fillBatch() {
		k.coordinators = slices.DeleteFunc(k.coordinators, func(other *cutCoordinator) bool { return other == k })
		return
	}
	k.attemptID = k.Runtime.GetRandom()
	k.surveyRange(k.listRangePartitions())
}

// cutTurn is a coordinator's position in Resources.wideCuts.
type cutTurn struct {
	start func()
}

// takeTurn calls start, which must lead to yieldTurn, once the coordinator may address targetCount partitions.
func (k *cutCoordinator) takeTurn(targetCount int, start func(turn *cutTurn)) {
	turn := &cutTurn{}
	turn.start = func() {
		if k.isFrozen {
			k.yieldTurn(turn)
		} else {
			start(turn)
		}
	}
	if targetCount >= wideCutCount {
		if k.wideCuts = append(k.wideCuts, turn); len(k.wideCuts) > 1 {
			return
		}
	}
	turn.start()
}

// yieldTurn starts the loop's next turn, if turn is the current one.
func (r *Resources) yieldTurn(turn *cutTurn) {
	if len(r.wideCuts) > 0 && r.wideCuts[0] == turn {
		if r.wideCuts = slices.Delete(r.wideCuts, 0, 1); len(r.wideCuts) > 0 {
			r.Loop.Post(r.wideCuts[0].start)
		}
	}
}

func (k *cutCoordinator) surveyRange(partitions []*api.Descriptor) {
	var targets, unsurveyed []*cutTarget
	newCount := 0
	for _, partition := range partitions {
		target := k.surveyed[partition.Id]
		if target == nil || target.partition.RangeGeneration != partition.RangeGeneration {
			target = &cutTarget{partition: partition}
			k.surveyed[partition.Id] = target
			newCount++
		}
		if targets = append(targets, target); !target.reply.GetAccepted() {
			target.nodeID, unsurveyed = 0, append(unsurveyed, target)
		}
	}
	if len(targets) == 0 {
		k.retry()
		return
	}
	// A repetition for silent partitions needs no turn.
	k.takeTurn(newCount, func(turn *cutTurn) {
		// The turn only paces the survey, whose end may wait for an outage.
		k.Loop.After(time.Duration(len(unsurveyed))*roundTimePerPartition, func() { k.yieldTurn(turn) })
		k.runRound(api.CutStep_CUT_STEP_SURVEY, 0, unsurveyed, func() {
			k.yieldTurn(turn)
			k.completeSurvey(targets)
		})
	})
}

func (k *cutCoordinator) completeSurvey(targets []*cutTarget) {
	clear(k.surveyed)
	if k.postponeUnpinned(targets); len(k.batch) == 0 {
		k.retry()
		return
	}
	k.readWriterClocks(targets, make(map[writerRecord]bool), 1, func(int64) {
		k.takeTurn(len(targets), func(turn *cutTurn) {
			k.holdTurn = turn
			k.holdRange(targets)
		})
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
				k.completeBatch(timestamp)
				k.held, k.failureCount, k.retryCount = nil, 0, 0
				if k.Loop.Now()-k.holdStartTime < minHoldTimeout {
					k.timeoutCount = 0
				}
				k.scheduleAttempt(k.Loop.Now()-k.holdStartTime, 0)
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
	timeout := (2*minHoldTimeout + time.Duration(len(targets))*roundTimePerPartition) << min(k.timeoutCount, maxTimeoutShift)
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
			k.roundID++
			next()
		}
	})
}

// sendStep stores each target's first reply, and then calls answered, in a later callback.
func (k *cutCoordinator) sendStep(step api.CutStep, timestamp int64, targets []*cutTarget, answered func(*api.CutReply)) {
	attemptID, priority, holdTimeoutMs := k.attemptID, k.failureCount, api.ConvertToMilliseconds(k.getHoldTimeout())
	snapshotIDs := k.listBatchIDs()
	send := func(target *cutTarget) {
		request := &api.Cut{
			Step: step, SnapshotIds: snapshotIDs, AttemptId: attemptID, RangeGeneration: target.partition.RangeGeneration,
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

func (k *cutCoordinator) retry() {
	backoff, holdDuration := min(time.Millisecond<<min(k.retryCount, 7), retryInterval), time.Duration(0)
	if k.retryCount++; k.held != nil {
		holdDuration = k.Loop.Now() - k.holdStartTime
		if k.failureCount++; holdDuration >= k.getHoldTimeout() {
			k.timeoutCount++
		}
	}
	k.endAttempt()
	k.scheduleAttempt(holdDuration, backoff+time.Duration(k.Runtime.GetRandom()%uint64(backoff)))
}

// scheduleAttempt first leaves the commits as much time as the last attempt took from them.
func (k *cutCoordinator) scheduleAttempt(holdDuration, backoff time.Duration) {
	k.Loop.After(holdDuration, func() {
		k.yieldTurn(k.holdTurn)
		k.Loop.After(backoff, k.startAttempt)
	})
}
