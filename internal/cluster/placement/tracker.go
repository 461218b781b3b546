package placement

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
)

const (
	// loadTimeConstant smooths commit rates over several rounds.
	loadTimeConstant = 30 * time.Second
	// splitRetryInterval spaces the attempts on one partition, each of which may
	// delay its prepares.
	splitRetryInterval = time.Minute
)

// observation is the input of one round.
type observation struct {
	time       time.Duration
	membership *api.Membership
	// nodes is the directory's list, and reports holds the answers by node ID.
	nodes   []*api.NodeInfo
	reports map[uint64]*api.NodeStatus
}

// getPolicy consults the nodes too, since the metadata partition lacks the founding policy.
func (o observation) getPolicy() *api.ClusterPolicy {
	policy := o.membership.Policy
	for _, report := range o.reports {
		policy = api.SelectNewerPolicy(policy, report.GetPolicy())
	}
	return policy
}

// countOutages omits a silent member without replicas. A machine that died and was replaced
// long ago would otherwise make the next death in its zone an outage, which suspends replacement.
func (o observation) countOutages(zones map[uint64]string) topology.Census {
	listNodesWithReplicas := sync.OnceValue(func() map[uint64]bool {
		hasReplica := map[uint64]bool{}
		for _, report := range o.reports {
			for _, leader := range report.Replicas {
				for _, id := range leader.Route.Partition.ListReplicas() {
					hasReplica[id] = true
				}
			}
		}
		return hasReplica
	})
	outages := topology.Census{}
	for _, member := range o.membership.Members {
		if isSilent := o.reports[member.Id] == nil; !member.IsRemoved() && (!isSilent || listNodesWithReplicas()[member.Id]) {
			outages.AddNode(zones[member.Id], isSilent)
		}
	}
	return outages
}

// tracker holds what takes more than one observation to know. A new tracker
// starts all timers anew, which only delays actions.
type tracker struct {
	Settings
	// conditionTimes holds when each condition of the last observation began.
	conditionTimes map[condition]time.Duration
	rates          map[uint64]commitRate
	overloads      map[uint64]*overload
	loads          loadTracker
	// imbalanceTimes holds since when each imbalance has been in every plan.
	imbalanceTimes map[imbalance]time.Duration
	// splitFailureTimes holds the failures within splitRetryInterval, by partition ID.
	splitFailureTimes map[uint64]time.Duration
}

// condition is a state of a node, or of its replica of partitionID, that times out after ReplaceAfter.
type condition struct {
	kind                conditionKind
	nodeID, partitionID uint64
}

type conditionKind int

const (
	conditionSilent conditionKind = iota
	conditionStalled
	conditionCatchingUp
	conditionAwaitingSplit
	conditionCutOff
)

type commitRate struct {
	leaderID, rangeGeneration, commitCount uint64
	// The rate covers the time since startTime, which follows the partition's last split.
	startTime, time time.Duration
	perSecond       float64
}

// imbalance is a node with too many, or too few, leaders or replicas.
type imbalance struct {
	kind     ActionKind
	nodeID   uint64
	isSource bool
}

func newTracker(settings Settings) *tracker {
	return &tracker{
		Settings: settings, rates: map[uint64]commitRate{},
		overloads: map[uint64]*overload{}, splitFailureTimes: map[uint64]time.Duration{}, loads: loadTracker{shiftTimes: map[uint64]time.Duration{}},
	}
}

func (t *tracker) buildState(observed observation) State {
	state := State{FormatVersion: observed.membership.FormatVersion, Policy: observed.getPolicy()}
	zones := map[uint64]string{}
	for _, info := range observed.nodes {
		zones[info.Id] = info.Zone
	}
	maps.DeleteFunc(t.splitFailureTimes, func(_ uint64, failureTime time.Duration) bool { return observed.time-failureTime >= splitRetryInterval })
	previousTimes := t.conditionTimes
	t.conditionTimes = map[condition]time.Duration{}
	recordCondition := func(key condition) (hasTimedOut bool) {
		return continueTimer(previousTimes, t.conditionTimes, key, observed.time) >= t.ReplaceAfter
	}
	outages := observed.countOutages(zones)
	var leaders []*api.ReplicaStatus
	blockedIDsByPartitionID := map[uint64][]uint64{}
	for _, member := range observed.membership.Members {
		report := observed.reports[member.Id]
		// The timer starts after an outage, since the nodes of a zone do not return all at once.
		isDead := report == nil && (member.IsLost || !outages.IsMostlyAffected(zones[member.Id]) && recordCondition(condition{kind: conditionSilent, nodeID: member.Id}))
		state.Nodes = append(state.Nodes, Node{
			ID: member.Id, Zone: zones[member.Id], State: member.State,
			IsLive: report != nil, IsDead: isDead, IsDeclaredLost: member.IsLost, LacksPolicy: report != nil && api.ComparePolicies(report.Policy, state.Policy) < 0,
			HasLastingStall: report.GetStalled() && recordCondition(condition{kind: conditionStalled, nodeID: member.Id}),
			IsDraining:      report.GetDraining(), IsStalled: report.GetStalled(), IsDegraded: report.GetDegradation() != "",
			DiskBytes:        report.GetDiskCapacityBytes(),
			MaxFormatVersion: report.GetFormats().GetMax(), FormatVersion: report.GetFormatVersion(), UnreachableIDs: report.GetUnreachableIds(),
		})
		leaders = append(leaders, report.GetReplicas()...)
		for _, id := range report.GetSplitAwaitingIds() {
			if recordCondition(condition{conditionAwaitingSplit, member.Id, id}) {
				blockedIDsByPartitionID[id] = append(blockedIDsByPartitionID[id], member.Id)
			}
		}
	}
	// Around a switch, two nodes can report the same partition.
	slices.SortFunc(leaders, func(a, b *api.ReplicaStatus) int {
		return cmp.Or(cmp.Compare(a.Route.Partition.Id, b.Route.Partition.Id), cmp.Compare(b.Route.Term, a.Route.Term))
	})
	leaders = slices.CompactFunc(leaders, func(a, b *api.ReplicaStatus) bool { return a.Route.Partition.Id == b.Route.Partition.Id })
	for _, leader := range leaders {
		failureTime, hasFailedSplit := t.splitFailureTimes[leader.Route.Partition.Id]
		partition := Partition{
			Descriptor: leader.Route.Partition, LeaderID: leader.Route.LeaderId, LaggingVoters: leader.LaggingVoters, RowBytes: leader.RowBytes,
			CommitRate: t.updateRate(leader, observed.time), HasFailedSplit: hasFailedSplit, BlockedIDs: blockedIDsByPartitionID[leader.Route.Partition.Id],
			HasFailedLoadSplit: hasFailedSplit && observed.time-failureTime < loadSplitRetryInterval,
			IsPinned:           leader.TransferAgeMs != nil && *leader.TransferAgeMs < uint64(t.TransferCooldown.Milliseconds()),
		}
		for _, lag := range leader.FollowerLags {
			if !lag.Unreachable {
				continue
			}
			partition.UnreachableIDs = append(partition.UnreachableIDs, lag.NodeId)
			// A voter that reached this learner would have become the leader. A silent node has its own timer.
			if observed.reports[lag.NodeId] != nil && !partition.HasVoter(lag.NodeId) && recordCondition(condition{conditionCutOff, lag.NodeId, partition.Id}) {
				partition.BlockedIDs = append(partition.BlockedIDs, lag.NodeId)
			}
		}
		for _, id := range partition.ListReplicas() {
			if partition.isCatchingUp(id) && recordCondition(condition{conditionCatchingUp, id, partition.Id}) {
				partition.OverdueIDs = append(partition.OverdueIDs, id)
			}
		}
		state.Partitions = append(state.Partitions, partition)
	}
	t.updatePenalties(&state, observed)
	t.loads.addLoads(&state, observed)
	state.IsComplete = isComplete(state.Partitions)
	return state
}

// continueTimer copies the start time of key from previous to current, or starts it at now.
func continueTimer[Key comparable](previous, current map[Key]time.Duration, key Key, now time.Duration) (elapsed time.Duration) {
	startTime, found := previous[key]
	if !found {
		startTime = now
	}
	current[key] = startTime
	return now - startTime
}

func (t *tracker) updateRate(leader *api.ReplicaStatus, now time.Duration) float64 {
	partition := leader.Route.Partition
	rate := t.rates[partition.Id]
	if elapsed := now - rate.time; rate.rangeGeneration != partition.RangeGeneration {
		rate.startTime, rate.perSecond = now, rate.perSecond/2
	} else if rate.leaderID == leader.Route.LeaderId && leader.CommitCount >= rate.commitCount && elapsed > 0 {
		// Until the history is as long as loadTimeConstant, the rate is its mean.
		weight := max(getSmoothingWeight(elapsed), elapsed.Seconds()/(now-rate.startTime).Seconds())
		rate.perSecond += weight * (float64(leader.CommitCount-rate.commitCount)/elapsed.Seconds() - rate.perSecond)
	}
	t.rates[partition.Id] = commitRate{leader.Route.LeaderId, partition.RangeGeneration, leader.CommitCount, rate.startTime, now, rate.perSecond}
	return rate.perSecond
}

// getSmoothingWeight returns the weight of a rate that was measured over elapsed.
func getSmoothingWeight(elapsed time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/loadTimeConstant.Seconds())
}

// recordResult takes an action that has ended at now.
func (t *tracker) recordResult(action Action, err error, now time.Duration) {
	if action.Kind == ActionSplit && err != nil {
		t.splitFailureTimes[action.PartitionID] = now
	}
	if action.ShiftsLoad {
		t.loads.recordShift(action, err == nil, now)
	}
}

// isComplete reports whether partitions, which are in ID order, cover the key
// space and include the metadata partition.
func isComplete(partitions []Partition) bool {
	if len(partitions) < 2 || partitions[len(partitions)-1].Id != api.MetadataPartitionID {
		return false
	}
	ranges := slices.Clone(partitions[:len(partitions)-1])
	slices.SortFunc(ranges, func(a, b Partition) int { return bytes.Compare(a.Start, b.Start) })
	var end []byte
	for _, partition := range ranges {
		if !bytes.Equal(partition.Start, end) {
			return false
		}
		end = partition.End
	}
	return len(end) == 0
}

// selectDue returns the actions to carry out now. A balancing action is due once
// its source or its destination has had such actions planned for BalanceAfter.
func (t *tracker) selectDue(actions []Action, state State, now time.Duration) (due []Action) {
	previous := t.imbalanceTimes
	t.imbalanceTimes = map[imbalance]time.Duration{}
	// A node that is busy with moves gets no further ones planned.
	for _, partition := range state.Partitions {
		if partition.Leaving == 0 {
			continue
		}
		for _, id := range partition.ListReplicas() {
			key := imbalance{ActionMoveReplica, id, id == partition.Leaving}
			if startTime, found := previous[key]; found {
				t.imbalanceTimes[key] = startTime
			}
		}
	}
	hasPersisted := func(key imbalance) bool {
		return continueTimer(previous, t.imbalanceTimes, key, now) >= t.BalanceAfter
	}
	for _, action := range actions {
		if action.IsBalancing {
			hasSurplus, hasDeficit := hasPersisted(imbalance{action.Kind, action.FromID, true}), hasPersisted(imbalance{action.Kind, action.ToID, false})
			if !hasSurplus && !hasDeficit {
				continue
			}
		}
		due = append(due, action)
	}
	return due
}
