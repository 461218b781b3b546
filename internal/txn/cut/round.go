package cut

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// roundTimePerTarget is what a round may take for each of its targets.
	roundTimePerTarget = 100 * time.Microsecond
	// maxRoundTimeout is how long Replica.CallPartitionVia awaits an answer.
	maxRoundTimeout = 5 * time.Second
	// cutSendCount bounds the requests of one callback.
	cutSendCount = 256
)

// cutTarget is a partition that a cut needs, or the group that is addressed through it.
type cutTarget struct {
	partitionID, rangeGeneration uint64
	includesLoop                 bool
	// groupID and partitionIDs are set for a group.
	groupID      uint64
	partitionIDs []uint64
	// transactionIDs are those whose records a read of the clock asks for.
	transactionIDs [][]byte
	// reply is the latest, and route and replyTime are how and when it arrived.
	reply     *api.CutReply
	route     cutRoute
	replyTime time.Duration
}

// cutRoute leads through a node or through the client. The zero value tries all routes.
type cutRoute struct {
	// partitionID is the one that was addressed. The node may be its follower, which forwards the request.
	partitionID, nodeID uint64
	isRelayed           bool
}

type roundResult int

const (
	roundAccepted roundResult = iota
	roundRefused
	roundTimedOut
)

// requireRound calls next once all targets have accepted step. Otherwise the attempt fails.
func (k *cutCoordinator) requireRound(step api.CutStep, timestamp int64, targets []*cutTarget, next func()) {
	k.runRound(step, timestamp, targets, func(result roundResult) {
		if result == roundAccepted {
			next()
		} else {
			k.retry()
		}
	})
}

// runRound sends step to at least one target. After a refusal it collects the other replies,
// unless commits are waiting.
func (k *cutCoordinator) runRound(step api.CutStep, timestamp int64, targets []*cutTarget, ended func(roundResult)) {
	k.roundID++
	roundID, pendingCount, result := k.roundID, len(targets), roundAccepted
	isAnswered := make(map[*cutTarget]bool, len(targets))
	timeout := (2*minBarrierTimeout + k.barrierAllowance + time.Duration(len(targets))*roundTimePerTarget) << min(max(k.barrierTimeoutCount, k.roundTimeoutCount), maxTimeoutShift)
	k.leader.Loop.After(min(timeout, maxRoundTimeout), func() {
		if k.roundID != roundID {
			return
		}
		// A survey's replies also count if they are late.
		if step != api.CutStep_CUT_STEP_SURVEY && k.blockedGroups == nil {
			k.roundTimeoutCount++
		}
		k.roundID++
		k.silentPartitionID = targets[slices.IndexFunc(targets, func(target *cutTarget) bool { return !isAnswered[target] })].partitionID
		k.relay.isNeeded = k.relay.isNeeded || targets[0].groupID == 0
		ended(roundTimedOut)
	})
	k.sendStep(step, timestamp, targets, func(target *cutTarget) {
		if k.roundID != roundID {
			return
		}
		reply := target.reply
		isAnswered[target] = true
		if pendingCount--; !reply.Accepted {
			result = roundRefused
		}
		if pendingCount == 0 || !reply.Accepted && k.blockedGroups != nil {
			k.roundID, k.silentPartitionID = k.roundID+1, 0
			ended(result)
		}
	})
}

// sendStep stores each target's first reply, and then calls answered, in a later callback.
func (k *cutCoordinator) sendStep(step api.CutStep, timestamp int64, targets []*cutTarget, answered func(*cutTarget)) {
	attemptNumber, barrierTime, barrierTimeoutMs := k.attemptNumber, k.barrierBatcher.wallTime, api.ConvertToMilliseconds(k.getBarrierTimeout())
	k.relay.requests = nil
	for chunk := range slices.Chunk(targets, cutSendCount) {
		k.leader.Loop.Post(func() {
			for _, target := range chunk {
				request := &api.Cut{
					Step: step, SnapshotId: k.snapshotID, CutId: k.cutID, GroupId: target.groupID, AttemptNumber: attemptNumber, Timestamp: timestamp,
					RangeGeneration: target.rangeGeneration, HoldTime: barrierTime, HoldTimeoutMs: barrierTimeoutMs, TransactionIds: target.transactionIDs,
					IncludesLoop: target.includesLoop,
				}
				if step == api.CutStep_CUT_STEP_PROBE {
					request.Start, request.End, request.PartitionIds = k.bounds.Start, k.bounds.End, target.partitionIDs
				}
				k.sendRequest(target, request, answered)
			}
			k.relay.flushRequests()
		})
	}
}

func (k *cutCoordinator) sendRequest(target *cutTarget, request *api.Cut, answered func(*cutTarget)) {
	isAnswered := false
	record := func(reply *api.CutReply, route cutRoute) {
		if reply != nil && !isAnswered {
			route.partitionID = target.partitionID
			isAnswered, target.reply, target.route, target.replyTime = true, reply, route, k.leader.Loop.Now()
			k.recordIncludedPartitions(target)
			answered(target)
		}
	}
	if target.partitionID == k.leader.PartitionID {
		k.handleCut(request, func(reply *api.CutReply) { k.leader.Loop.Post(func() { record(reply, cutRoute{}) }) })
		return
	}
	if k.relay.isNeeded && target.route.nodeID == 0 {
		k.relayRequest(target.partitionID, request, func(reply *api.CutReply) { record(reply, cutRoute{isRelayed: true}) })
	}
	if !target.route.isRelayed {
		k.peers.CallPartitionVia(target.partitionID, target.route.nodeID, &api.Request{Body: &api.Request_Cut{Cut: request}},
			func(response *api.Response, nodeID uint64) { record(response.CutReply, cutRoute{nodeID: nodeID}) })
	}
}
