package seeds

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// demotionDuration bounds the time from a failure to the demotions that follow it.
const demotionDuration = 6500 * time.Millisecond

// rejoinDuration bounds the "few round trips" from a replica's start to its vote.
const rejoinDuration = 500 * time.Millisecond

// documentedOutage is a case in which a running majority waits. journal/fault-sequences.md has the reasons.
type documentedOutage struct {
	name string
	// quotation is from the table of outages in docs/failures.md.
	quotation string
	isMatch   func(*faultSequence, *replicaStates) bool
}

var documentedOutages = []documentedOutage{
	{"demoted", "The partition loses the majority of its voters before a returning or added replica votes", (*faultSequence).hasLostVotersBeforePromotion},
	{"restart", "A replica restarts within about 5 seconds of another voter's failure", (*faultSequence).hasRestartedBeforeDemotion},
	{"undemoted", "A replica restarts after a failure that has left no majority to demote the failed voter", (*faultSequence).hasFailedWithoutMajority},
	{"changed", "A replica restarts beside a stopped voter during a move or a change of the replica count", (*faultSequence).hasChangedAfterReceipt},
	{"receipt", "A restart needs a stop receipt while the metadata partition is unavailable", (*faultSequence).lacksMetadataForReceipt},
}

func TestManualNamesDocumentedOutages(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("../../../../docs/failures.md")
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(string(content)), " ")
	for _, outage := range documentedOutages {
		if !strings.Contains(text, outage.quotation) {
			t.Errorf("docs/failures.md lacks %q, which permits the outage %q", outage.quotation, outage.name)
		}
	}
}

// replicaStates is what the running replicas of one partition report.
type replicaStates struct {
	// newest is the newest applied descriptor, and configurations also has the pending ones.
	newest            *api.Descriptor
	configurations    []*api.Descriptor
	recoveringIDs     []uint64
	isMetadataServing bool
}

func (s *faultSequence) getReplicaStates(partitionID uint64) *replicaStates {
	state, logs := &replicaStates{newest: &api.Descriptor{Id: partitionID}}, map[uint64]*api.RecoveryReply{}
	for _, m := range s.Machines {
		if !s.isRunning(m.ID) {
			continue
		}
		status := s.GetReplicaStatus(partitionID, m.ID)
		if partition := status.GetRoute().GetPartition(); partition.GetGeneration() > state.newest.Generation {
			state.newest = partition
		}
		if log := status.GetLog(); log != nil {
			if logs[m.ID] = log; log.IsRecovering {
				state.recoveringIDs = append(state.recoveringIDs, m.ID)
			}
		}
	}
	state.configurations = api.ListConfigurations(state.newest, logs)
	return state
}

func isListedAsServing(overview *admin.Overview, partitionID uint64) bool {
	return slices.ContainsFunc(append(slices.Clone(overview.Partitions), overview.Metadata), func(summary admin.PartitionSummary) bool {
		return summary.Route.Partition.Id == partitionID && summary.State == admin.PartitionServing
	})
}

// findLastRecord returns the index of the last event of nodeID, or -1.
func findLastRecord(records []sequenceRecord, nodeID uint64) int {
	for index, record := range slices.Backward(records) {
		if slices.Contains(record.nodeIDs, nodeID) {
			return index
		}
	}
	return -1
}

// hasLostVotersBeforePromotion reports whether the running voters are no quorum, and a voter has failed before a returning learner could vote.
func (s *faultSequence) hasLostVotersBeforePromotion(state *replicaStates) bool {
	return slices.ContainsFunc(state.configurations, func(partition *api.Descriptor) bool {
		return !partition.HasQuorum(s.isRunning) && slices.ContainsFunc(partition.Learners, func(learnerID uint64) bool {
			returnIndex := findLastRecord(s.records, learnerID)
			return s.isRunning(learnerID) && returnIndex >= 0 && slices.ContainsFunc(s.listAbsentNodes(partition.Voters), func(voterID uint64) bool {
				return s.records[findLastRecord(s.records, voterID)].startTime < s.records[returnIndex].endTime+rejoinDuration
			})
		})
	})
}

// listAwaitedVoters returns the absent voters, unless no replica recovers or its recovery may omit them.
func (s *faultSequence) listAwaitedVoters(state *replicaStates) (voterIDs []uint64) {
	for _, partition := range state.configurations {
		absentIDs := s.listAbsentNodes(partition.Voters)
		mayOmitVoter := len(partition.Voters) >= api.MaxVoterCount && !partition.IsJoint() && (partition.Id != api.MetadataPartitionID || !s.mayHaveThreeReplicas())
		if len(state.recoveringIDs) > 0 && (len(absentIDs) > 1 || !mayOmitVoter) {
			voterIDs = append(voterIDs, absentIDs...)
		}
	}
	return voterIDs
}

func (s *faultSequence) mayHaveThreeReplicas() bool {
	return s.ReplicaCount == api.ReplicaCount || s.hasControllers
}

// hasRestartedBeforeDemotion reports whether a recovery waits for a voter whose demotion another event has prevented.
func (s *faultSequence) hasRestartedBeforeDemotion(state *replicaStates) bool {
	return !s.isCoveredByReceipts() && slices.ContainsFunc(s.listAwaitedVoters(state), func(voterID uint64) bool {
		index := findLastRecord(s.records, voterID)
		failure := s.records[index]
		return slices.ContainsFunc(s.records[:index], func(earlier sequenceRecord) bool { return failure.startTime < earlier.getSettledTime() }) ||
			index+1 < len(s.records) && s.records[index+1].startTime < failure.getSettledTime()
	})
}

// getSettledTime returns the time by which the nodes of r are demoted, or vote again.
func (r sequenceRecord) getSettledTime() time.Duration {
	if r.event.leavesNodesAbsent() {
		return r.endTime + demotionDuration
	}
	return r.endTime + rejoinDuration
}

// hasFailedWithoutMajority reports whether a recovery waits for a voter at whose failure too few others were left to demote it.
func (s *faultSequence) hasFailedWithoutMajority(state *replicaStates) bool {
	return !s.isCoveredByReceipts() && slices.ContainsFunc(s.listAwaitedVoters(state), func(failedID uint64) bool {
		earlierRecords := s.records[:findLastRecord(s.records, failedID)]
		return !state.newest.HasQuorum(func(id uint64) bool {
			index := findLastRecord(earlierRecords, id)
			return id != failedID && (index < 0 || !earlierRecords[index].event.leavesNodesAbsent() && !slices.Contains(state.recoveringIDs, id))
		})
	})
}

// findStopAndCrash returns the records of a sequence that has one stop of a node or zone, one other failure and no change.
func (s *faultSequence) findStopAndCrash() (stop, crash sequenceRecord, isFound bool) {
	failures := slices.DeleteFunc(slices.Clone(s.records), func(record sequenceRecord) bool { return record.event == eventReturn })
	if len(failures) != 2 || failures[0].event.isStop() == failures[1].event.isStop() || s.hasControllers || len(s.destinationIDs) > 0 {
		return stop, crash, false
	}
	if failures[0].event.isStop() {
		return failures[0], failures[1], true
	}
	return failures[1], failures[0], true
}

// isCoveredByReceipts reports whether the stop of a node or zone with three replicas must have stored receipts.
func (s *faultSequence) isCoveredByReceipts() bool {
	stop, crash, isFound := s.findStopAndCrash()
	return isFound && s.ReplicaCount == api.ReplicaCount && (len(crash.nodeIDs) == 1 || stop.endTime <= crash.startTime)
}

// isCoveredByZoneUpgrade reports whether docs/regions.md excludes any outage of partition: one node has crashed
// beside a stop, and the stopped nodes are back, or hold only one of five replicas.
func (s *faultSequence) isCoveredByZoneUpgrade(partition *api.Descriptor) bool {
	stop, crash, isFound := s.findStopAndCrash()
	stoppedCount := partition.CountReplicas(func(id uint64) bool { return slices.Contains(stop.nodeIDs, id) })
	return isFound && len(crash.nodeIDs) == 1 && (len(s.listAbsentNodes(stop.nodeIDs)) == 0 || s.ReplicaCount == api.MaxVoterCount && stoppedCount <= 1)
}

// lacksMetadataForReceipt reports whether a recovery waits for a voter that a receipt could replace, while the metadata partition is unavailable.
func (s *faultSequence) lacksMetadataForReceipt(state *replicaStates) bool {
	hasStop := slices.ContainsFunc(s.records, func(record sequenceRecord) bool { return record.event.isStop() })
	return hasStop && !state.isMetadataServing && state.newest.Id != api.MetadataPartitionID && len(state.newest.Voters) == api.ReplicaCount && len(s.listAwaitedVoters(state)) == 1
}

// hasChangedAfterReceipt reports whether a recovery waits for a stopped voter beside a pending change of the replicas.
func (s *faultSequence) hasChangedAfterReceipt(state *replicaStates) bool {
	isChange := func(partition *api.Descriptor) bool { return partition.Leaving != 0 || partition.Resize != nil }
	return slices.ContainsFunc(state.configurations, isChange) && len(state.newest.Voters) == api.ReplicaCount &&
		slices.ContainsFunc(s.listAwaitedVoters(state), func(id uint64) bool { return s.records[findLastRecord(s.records, id)].event.isStop() })
}
