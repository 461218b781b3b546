package purge

import (
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// childCount gives 600 nodes a depth of 5, each level of which adds a step to the delay.
	childCount = 4
	// stepsPerRetention makes a step 11 minutes by default.
	stepsPerRetention = 128
	minStepInterval   = 125 * time.Millisecond
	// maxStaleStepCount is how long a replica or child without progress holds back the
	// purge of the whole cluster. It exceeds the depth of the tree.
	maxStaleStepCount = 8
)

// GetStepInterval returns the time between calls of Aggregator.RunStep.
func GetStepInterval(retention time.Duration) time.Duration {
	return max(retention/stepsPerRetention, minStepInterval)
}

// Progress is taken from the applied state of a replica, which need not be the leader.
type Progress struct {
	PartitionID                            uint64
	ExpiryTimestamp, Clock, ResolvedBefore int64
}

// Aggregator is one node of the tree. It performs no I/O and is not safe for concurrent use.
//
// A node's parent follows from its index among the sorted node IDs. If that parent does not
// reply, the node tries each lower ID and the next few higher ones in turn, and acts as a root
// if none replies. A higher one replies only while its own parent does, and is lower than the
// node. IDs thus descend within every two hops, which excludes a cycle.
type Aggregator struct {
	nodeID uint64
	send   func(nodeID uint64, message *peerpb.PeerMessage)
	// summary is the latest for the whole cluster, or nil.
	summary  *Summary
	step     int
	replicas map[uint64]replicaRecord
	children map[uint64]childReport

	// parentID is the regular parent. skipCount selects its substitute.
	parentID  uint64
	skipCount int
	// reportedIDs is the base of the next report to the regular parent.
	reportedIDs idSet
	// unansweredCount is the number of steps since the last reply.
	unansweredCount int
}

type replicaRecord struct {
	resolvedBefore int64
	// staleStep is the step from which the replica no longer holds back ResolvedBefore.
	staleStep int
}

type childReport struct {
	summary   *Summary
	staleStep int
}

// NewAggregator returns the aggregator of nodeID, which sends its messages through send.
func NewAggregator(nodeID uint64, send func(nodeID uint64, message *peerpb.PeerMessage)) *Aggregator {
	return &Aggregator{nodeID: nodeID, send: send, children: make(map[uint64]childReport)}
}

// GetSummary returns the latest summary of the cluster, or nil.
func (a *Aggregator) GetSummary() *Summary { return a.summary }

// RunStep reports replicas and the children's reports to the parent. nodes are in ID order.
func (a *Aggregator) RunStep(nodes []*api.NodeInfo, replicas []Progress) {
	a.step++
	summaries := []*Summary{a.summarizeReplicas(replicas)}
	for childID, report := range a.children {
		if summaries = append(summaries, report.summary); a.step >= report.staleStep || !a.acceptsChild(childID) {
			delete(a.children, childID)
		}
	}
	subtree := mergeSummaries(summaries)
	index, _ := slices.BinarySearchFunc(nodes, &api.NodeInfo{Id: a.nodeID}, api.CompareNodes)
	if index == 0 || a.unansweredCount > index {
		a.summary = subtree
	}
	if index == 0 {
		return
	}
	if a.unansweredCount++; a.unansweredCount > 1 {
		a.skipCount++
	}
	parentIndex := (index - 1) / childCount
	a.parentID = nodes[parentIndex].Id
	report := subtree.encodeChanges(a.reportedIDs)
	a.reportedIDs = subtree.partitionIDs
	a.sendReport(a.parentID, report)
	if substituteID := nodes[a.getSubstituteIndex(index, parentIndex, len(nodes))].Id; substituteID != a.parentID {
		a.sendReport(substituteID, subtree.encodeChanges(nil))
	}
}

// getSubstituteIndex descends cyclically from the parent, and then ascends from index.
func (a *Aggregator) getSubstituteIndex(index, parentIndex, nodeCount int) int {
	candidateCount := max(index, min(index+childCount, nodeCount)-1)
	offset := a.skipCount % candidateCount
	if offset >= index {
		return offset + 1
	}
	return (parentIndex + index - offset) % index
}

func (a *Aggregator) acceptsChild(childID uint64) bool {
	return childID > a.nodeID || a.parentID < childID && a.skipCount == 0
}

func (a *Aggregator) sendReport(nodeID uint64, report *peerpb.PurgeSummary) {
	a.send(nodeID, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_PurgeReport{PurgeReport: report}})
}

// summarizeReplicas takes the lowest ResolvedBefore of the replicas that have recently
// raised it, or had no need to. It lists all replicas that have reached that.
func (a *Aggregator) summarizeReplicas(replicas []Progress) *Summary {
	s, previous := &Summary{ResolvedBefore: math.MaxInt64}, a.replicas
	a.replicas = make(map[uint64]replicaRecord, len(replicas))
	for _, replica := range replicas {
		record, isKnown := previous[replica.PartitionID]
		if isKnown && replica.ResolvedBefore > record.resolvedBefore || a.summary != nil && replica.ResolvedBefore >= a.summary.MaxExpiryTimestamp {
			record.staleStep = a.step + maxStaleStepCount
		}
		if a.step < record.staleStep {
			s.ResolvedBefore = min(s.ResolvedBefore, replica.ResolvedBefore)
		}
		s.MaxExpiryTimestamp, s.MaxClock = max(s.MaxExpiryTimestamp, replica.ExpiryTimestamp), max(s.MaxClock, replica.Clock)
		a.replicas[replica.PartitionID] = replicaRecord{replica.ResolvedBefore, record.staleStep}
	}
	var sets []idSet
	for _, replica := range replicas {
		if replica.ResolvedBefore >= s.ResolvedBefore {
			sets = append(sets, idSet{replica.PartitionID, replica.PartitionID + 1})
		}
	}
	s.partitionIDs = uniteSets(sets)
	return s
}

// HandleReport records the report of a child, and replies.
func (a *Aggregator) HandleReport(childID uint64, report *peerpb.PurgeSummary) {
	if !a.acceptsChild(childID) {
		return
	}
	reply := &peerpb.PurgeSummary{}
	if a.summary != nil {
		reply = a.summary.encodeChanges(nil)
	}
	var base idSet
	if previous, isKnown := a.children[childID]; isKnown && report.BaseDigest != 0 {
		base = previous.summary.partitionIDs
	}
	if reply.LacksBase = base.getDigest() != report.BaseDigest; !reply.LacksBase {
		subtree := DecodeSummary(report)
		subtree.partitionIDs = toggleIDs(base, subtree.partitionIDs)
		a.children[childID] = childReport{subtree, a.step + maxStaleStepCount}
	}
	a.send(childID, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_PurgeReply{PurgeReply: reply}})
}

// HandleReply adopts the summary of the parent or of its substitute.
func (a *Aggregator) HandleReply(fromNodeID uint64, reply *peerpb.PurgeSummary) {
	if a.unansweredCount = 0; fromNodeID == a.parentID {
		a.skipCount = 0
	}
	if reply.LacksBase {
		a.reportedIDs = nil
	}
	a.summary = DecodeSummary(reply)
}
