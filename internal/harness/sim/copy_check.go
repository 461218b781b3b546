package sim

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// recordKey identifies the commit or prepare record of a transaction on one partition.
type recordKey struct {
	partitionID   uint64
	transactionID string
}

// observeRecord notes the entry at index, if it is a commit or a prepare. A resent commit can
// have several entries, so the lowest index counts.
func (c *Cluster) observeRecord(partitionID, index uint64, command *logpb.Command) {
	for _, record := range [2]*logpb.TransactionRecord{command.GetCommit(), command.GetPrepare()} {
		if key := (recordKey{partitionID, string(record.GetId())}); record != nil && (c.recordIndexes[key] == 0 || index < c.recordIndexes[key]) {
			c.recordIndexes[key] = index
		}
	}
}

// observeSyncedIndexes never lowers an index: a disk that is lost later has still had its copy.
func (m *Machine) observeSyncedIndexes(records []*logpb.LogRecord) {
	for _, record := range records {
		if index, isDetermined := getEndIndex(record); isDetermined {
			m.syncedIndexes[record.PartitionId] = max(m.syncedIndexes[record.PartitionId], index)
		}
	}
}

// observeRequest notes a client's request whose response can acknowledge a commit.
func (s *sender) observeRequest(request *api.Request) {
	if id := slices.Concat(request.GetCommit().GetHeader().GetId(), request.GetStatus().GetTransactionId()); len(id) > 0 {
		s.awaitedRecords[request.Id] = recordKey{request.PartitionId, string(id)}
	}
}

// checkCopyCount requires that a majority of the partition's replicas has synced the record that response
// acknowledges. Growth from three replicas to five, and from fewer to three, needs the new majority once
// the last replica is added, or in a resize votes. After an unsafe recovery, the remaining replicas may be fewer.
func (s *sender) checkCopyCount(response *api.Response) {
	key, p := s.awaitedRecords[response.Id], s.process
	delete(s.awaitedRecords, response.Id)
	index, step := p.recordIndexes[key], ClassifyMessage(response)
	if index == 0 || step != StepCommittedResponse && step != StepPreparedResponse {
		return
	}
	partition := p.Node.GetRoute(key.partitionID).GetPartition()
	if partition == nil || partition.GetUnsafeRecoveryCount() > 0 && len(partition.Demoted) == 0 && len(partition.Learners) > 0 {
		return
	}
	replicaIDs := slices.DeleteFunc(partition.ListReplicas(), func(id uint64) bool {
		return id == partition.Leaving || partition.IsResized(id) && !partition.HasVoter(id)
	})
	var holderIDs []uint64
	for _, m := range p.Machines {
		if m.syncedIndexes[key.partitionID] >= index {
			holderIDs = append(holderIDs, m.ID)
		}
	}
	if expectedCount := (len(replicaIDs) + 1) / 2; len(holderIDs) < expectedCount {
		p.ReportFailure("node %d has acknowledged entry %d of partition %d, which nodes %v have synced, expected %d of the replicas %v",
			p.machine.ID, index, key.partitionID, holderIDs, expectedCount, replicaIDs)
	}
	p.Counters["copy_counts_checked"]++
}
