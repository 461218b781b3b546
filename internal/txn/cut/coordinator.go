package cut

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// minBarrierTimeout bounds the delay of commits if a node fails during a cut. It grows by
	// barrierTimeoutPerGroup and barrierAllowance, and doubles up to maxTimeoutShift times after attempts that it ended.
	minBarrierTimeout      = 100 * time.Millisecond
	barrierTimeoutPerGroup = 20 * time.Microsecond
	maxTimeoutShift        = 4
	// barrierAllowance is this many probes, or reads of the writers' clocks. A barrier takes up to half of
	// that, and may first wait for another coordinator's.
	probesPerBarrier, searchesPerBarrier = 16, 8
	// allowanceSampleCount probes tell a node's distance from a pause.
	allowanceSampleCount = 3
	// minSilenceTimeout is how long a confirmation awaits a silent group. It doubles up to
	// maxTimeoutShift times after attempts that it ended.
	minSilenceTimeout = time.Second
	// firstSurveyCount is the number of requests with which a survey begins.
	firstSurveyCount = 16
	// maxRelayedBarrierTimeout bounds the delay that a slow client can cause; see relay.go.
	maxRelayedBarrierTimeout = 400 * time.Millisecond
)

// cutCoordinator makes the cut of one snapshot.
type cutCoordinator struct {
	*Service
	snapshotID, cutID uint64
	bounds            *api.RangeRead
	// call is the latest unanswered copy of the pin. It is set exactly while attempts are made.
	call service.Call
	// pinTime is when the latest copy arrived.
	pinTime time.Duration
	// silentPartitionID did not answer the latest round, or is 0.
	silentPartitionID uint64
	// timestamp is the cut, or 0.
	timestamp int64
	// expiryTime is when the snapshot's first pins time out.
	expiryTime time.Duration
	// firstMissTime and lastMissTime span the latest series of surveys that have lacked a pin.
	firstMissTime, lastMissTime time.Duration

	// surveyed holds the latest survey of each partition.
	surveyed      map[uint64]*cutTarget
	attemptNumber uint64
	// retryCount counts the failed attempts.
	retryCount uint32
	// barrierTimeoutCount counts the attempts that outlasted their barriers, and roundTimeoutCount the
	// consecutive rounds outside barriers and surveys that timed out.
	barrierTimeoutCount, roundTimeoutCount uint32
	// silenceTimeoutCount counts the confirmations that a silent group has ended.
	silenceTimeoutCount uint32
	// blockedGroups are those in which the current attempt may have barriers.
	blockedGroups    []*cutTarget
	barrierStartTime time.Duration
	// barrierAllowance adapts the timeouts to the lowest latency of the partition's latest probes.
	barrierAllowance time.Duration
	// roundID changes when a round ends.
	roundID int
	relay   cutRelay
}

func (k *cutCoordinator) startAttempt() {
	if k.leader.IsFrozen() || k.dropIfAbandoned() {
		return
	}
	k.attemptNumber++
	var targets []*cutTarget
	for _, partition := range k.listRangePartitions() {
		target := k.surveyed[partition.Id]
		if target == nil || target.rangeGeneration != partition.RangeGeneration {
			target = &cutTarget{partitionID: partition.Id, rangeGeneration: partition.RangeGeneration}
			k.surveyed[partition.Id] = target
		}
		targets = append(targets, target)
	}
	if len(targets) == 0 {
		k.retry()
		return
	}
	k.surveyPartitions(slices.Clone(targets), firstSurveyCount, func() { k.probeGroups(listGroups(targets)) })
}

// listRangePartitions returns nil unless the known partitions cover the range.
func (k *cutCoordinator) listRangePartitions() (partitions []*api.Descriptor) {
	own, key := k.leader.Partition.State.Partition, k.bounds.Start
	if !own.ContainsKey(key) {
		for _, route := range k.cluster.ListRoutes(key, own.Start) {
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

// surveyPartitions begins with few requests, since each reply may include all targets of its loop.
func (k *cutCoordinator) surveyPartitions(targets []*cutTarget, requestCount int, next func()) {
	if targets = slices.DeleteFunc(targets, func(target *cutTarget) bool { return target.reply.GetAccepted() }); len(targets) == 0 {
		next()
		return
	}
	chunk := targets[:min(len(targets), requestCount)]
	for _, target := range chunk {
		target.route, target.includesLoop = cutRoute{}, len(targets) > len(chunk)
	}
	k.runRound(api.CutStep_CUT_STEP_SURVEY, 0, chunk, func(result roundResult) {
		if result == roundAccepted {
			k.surveyPartitions(targets[len(chunk):], min(2*requestCount, cutSendCount), next)
		} else if !k.expireIfUnpinned(chunk) {
			k.retry()
		}
	})
}

// recordIncludedPartitions completes the surveys that the reply of answered makes unnecessary.
func (k *cutCoordinator) recordIncludedPartitions(answered *cutTarget) {
	for _, partition := range answered.reply.IncludedPartitions {
		if target := k.surveyed[partition.Id]; target != nil && target.rangeGeneration == partition.RangeGeneration {
			target.reply, target.route = answered.reply, answered.route
		}
	}
}

// listGroups returns a target for each group of the surveyed partitions.
func listGroups(surveyed []*cutTarget) (groups []*cutTarget) {
	groupsByID := make(map[uint64]*cutTarget)
	for _, target := range surveyed {
		group := groupsByID[target.reply.GroupId]
		if group == nil {
			group = &cutTarget{partitionID: target.route.partitionID, groupID: target.reply.GroupId, route: target.route}
			groupsByID[group.groupID], groups = group, append(groups, group)
		}
		group.partitionIDs = append(group.partitionIDs, target.partitionID)
	}
	return groups
}

func (k *cutCoordinator) probeGroups(groups []*cutTarget) {
	startTime := k.leader.Loop.Now()
	k.runRound(api.CutStep_CUT_STEP_PROBE, 0, groups, func(result roundResult) {
		// A barrier lasts as long as a round, so another one through the same client would time out too.
		if result == roundAccepted && k.barrierTimeoutCount > 0 && hasRelayedTarget(groups) && k.leader.Loop.Now()-startTime >= maxRelayedBarrierTimeout {
			k.retry()
			return
		}
		if result == roundAccepted {
			searchTime := k.leader.Loop.Now()
			k.newWriterSearch().readClocks(groups, func() {
				sample := max(probesPerBarrier*(searchTime-startTime), searchesPerBarrier*(k.leader.Loop.Now()-searchTime))
				k.barrierAllowance = k.barrierBatcher.recordAllowance(sample, startTime, k.leader.Loop.Now())
				if k.barrierAllowance > minBarrierTimeout && len(k.barrierBatcher.allowances) < allowanceSampleCount && !hasRelayedTarget(groups) {
					k.probeGroups(groups)
					return
				}
				k.barrierBatcher.addBarrier(k.leader.Environment, func() bool { return k.blockGroups(groups) })
			})
			return
		}
		for _, group := range groups {
			lostIDs := group.partitionIDs
			if group.reply != nil {
				lostIDs = group.reply.LostPartitionIds
			}
			for _, partitionID := range lostIDs {
				delete(k.surveyed, partitionID)
			}
		}
		k.retry()
	})
}

func (k *cutCoordinator) blockGroups(groups []*cutTarget) (isStarted bool) {
	if k.leader.IsFrozen() {
		return false
	}
	k.blockedGroups, k.barrierStartTime = groups, k.leader.Loop.Now()
	k.requireRound(api.CutStep_CUT_STEP_HOLD, 0, groups, func() {
		k.newWriterSearch().fixTimestamp(groups, func(timestamp int64) {
			k.requireRound(api.CutStep_CUT_STEP_RELEASE, timestamp, groups, func() {
				k.clearBlockedGroups()
				k.roundTimeoutCount = 0
				k.confirmGroups(groups, timestamp, k.leader.Loop.Now())
			})
		})
	})
	return true
}

func (k *cutCoordinator) clearBlockedGroups() {
	if k.blockedGroups != nil {
		k.blockedGroups = nil
		k.barrierBatcher.endBarrier(k.leader.Environment)
	}
}

func (k *cutCoordinator) getBarrierTimeout() time.Duration {
	timeout := (minBarrierTimeout + k.barrierAllowance + time.Duration(len(k.blockedGroups))*barrierTimeoutPerGroup) << min(k.barrierTimeoutCount, maxTimeoutShift)
	if hasRelayedTarget(k.blockedGroups) {
		return min(timeout, maxRelayedBarrierTimeout)
	}
	return timeout
}

func hasRelayedTarget(targets []*cutTarget) bool {
	return slices.ContainsFunc(targets, func(target *cutTarget) bool { return target.route.isRelayed })
}

// confirmGroups asks a silent group again, since another attempt would repeat the entries of all
// partitions. It waits at least as long as that group's confirmation had lasted since startTime.
func (k *cutCoordinator) confirmGroups(groups []*cutTarget, timestamp int64, startTime time.Duration) {
	isSilent := func(group *cutTarget) bool {
		return k.leader.Loop.Now()-group.replyTime >= max(minSilenceTimeout<<min(k.silenceTimeoutCount, maxTimeoutShift), group.replyTime-startTime)
	}
	for _, group := range groups {
		group.reply = nil
	}
	k.runRound(api.CutStep_CUT_STEP_CONFIRM, 0, groups, func(result roundResult) {
		if result == roundAccepted {
			k.roundTimeoutCount = 0
		}
		pending := slices.DeleteFunc(slices.Clone(groups), func(group *cutTarget) bool { return group.reply.GetAccepted() && !group.reply.IsPending })
		switch {
		case len(pending) == 0:
			k.completeCut(timestamp)
		case slices.ContainsFunc(pending, isSilent):
			k.silenceTimeoutCount++
			fallthrough
		case result == roundRefused:
			k.roundTimeoutCount = 0
			k.retry()
		default:
			k.confirmGroups(pending, timestamp, startTime)
		}
	})
}

// endAttempt ends the current round, and releases the barriers.
func (k *cutCoordinator) endAttempt() {
	k.roundID++
	k.sendStep(api.CutStep_CUT_STEP_RELEASE, 0, k.blockedGroups, func(*cutTarget) {})
	k.clearBlockedGroups()
}

// retry probes during the pause that follows a batch of barriers, so that it can join the next one. It
// surveys relayed partitions again, since their direct route may have returned.
func (k *cutCoordinator) retry() {
	if k.barrierTimeoutCount > 0 {
		maps.DeleteFunc(k.surveyed, func(_ uint64, target *cutTarget) bool { return target.route.isRelayed })
	}
	backoff := min(time.Millisecond<<min(k.retryCount, 7), service.RetryInterval)
	if k.retryCount++; k.blockedGroups != nil && k.leader.Loop.Now()-k.barrierStartTime >= k.getBarrierTimeout() {
		k.barrierTimeoutCount++
	}
	k.endAttempt()
	k.leader.Loop.After(backoff+time.Duration(k.leader.Runtime.GetRandom()%uint64(backoff)), k.startAttempt)
}
