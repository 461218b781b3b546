package sim

import (
	"log/slog"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// acknowledgement is the part of a replica's log that must outlast a crash.
type acknowledgement struct {
	// index ends the entries that the replica has synced or reported to a leader. A leader
	// counts its own sync without a message.
	index uint64
	// term and commitIndex are those of the last synced record.
	term, commitIndex uint64
	// isReceivingSnapshot is set while a snapshot may replace the uncommitted entries.
	isReceivingSnapshot bool
}

// Acknowledgements holds the acknowledgement of each replica, by partition ID.
type Acknowledgements map[uint64]acknowledgement

// getEndIndex returns the last index of the log after record, if record determines it.
func getEndIndex(record *logpb.LogRecord) (index uint64, isDetermined bool) {
	if len(record.Entries) > 0 {
		return record.FirstIndex + uint64(len(record.Entries)) - 1, true
	}
	return record.Commit, record.ResetLog || record.Commit == 0
}

func decodeLogRecords(batches []logRecord) (records []*logpb.LogRecord) {
	for _, batch := range batches {
		records = append(records, api.MustUnmarshalShared(batch.data, &logpb.LogBatch{}).Records...)
	}
	return records
}

func (a Acknowledgements) observeSync(records []*logpb.LogRecord) {
	for _, record := range records {
		replica := a[record.PartitionId]
		if index, isDetermined := getEndIndex(record); isDetermined {
			replica.index = index
		}
		replica.term, replica.commitIndex = record.Term, record.Commit
		replica.isReceivingSnapshot = replica.isReceivingSnapshot && !record.ResetLog
		a[record.PartitionId] = replica
	}
}

func (a Acknowledgements) observeRaftMessage(partitionID uint64, message *raftpb.Message) {
	// The leader of a later term may have replaced the entries of a response that was queued.
	if replica := a[partitionID]; message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() >= replica.term {
		replica.index = max(replica.index, message.GetIndex())
		a[partitionID] = replica
	}
}

func (a Acknowledgements) observeSnapshotPull(partitionID uint64) {
	replica := a[partitionID]
	replica.isReceivingSnapshot = true
	a[partitionID] = replica
}

// checkAcknowledgements requires a start from crashed, which a crash of the machine's disk has
// left, to restore all entries that its replicas have acknowledged. The requirement passes
// to crashed.
func (m *Machine) checkAcknowledgements(crashed *DiskImage) {
	expected := crashed.Acknowledged
	// A removed replica has no state in the engine, whether that is durable or not.
	for _, id := range storage.ListPartitionIDs(m.Image.Engine) {
		replica := m.Image.Acknowledged[id]
		if replica.isReceivingSnapshot {
			replica.index, replica.isReceivingSnapshot = min(replica.index, replica.commitIndex), false
		}
		expected[id] = replica
	}
	// An unsynced record may replace uncommitted entries with fewer.
	for _, record := range decodeLogRecords(m.Image.records[m.Image.countRecordsBefore(m.Image.syncedPosition):]) {
		if replica := expected[record.PartitionId]; len(record.Entries) > 0 {
			index, _ := getEndIndex(record)
			replica.index = min(replica.index, index)
			expected[record.PartitionId] = replica
		}
	}
	lastIndexes, routes := m.loadReplicas(crashed)
	for _, id := range slices.Sorted(maps.Keys(expected)) {
		route := routes.GetRoute(id)
		isRemoved := route != nil && !route.Partition.HasReplica(m.ID)
		if lastIndexes[id] < expected[id].index && !isRemoved {
			m.ReportFailure("after a crash of node %d, its log of partition %d ends at index %d, expected at least the acknowledged index %d",
				m.ID, id, lastIndexes[id], expected[id].index)
		}
		m.Counters["acknowledged_logs_checked"]++
	}
}

// loadReplicas starts the replicas from a copy of image, and returns the last index of each
// log, by partition ID, and their descriptors. It uses a scheduler of its own, so it has no
// effect on the run.
func (m *Machine) loadReplicas(image *DiskImage) (map[uint64]uint64, *directory.Directory) {
	// The process has exited, so it drops its messages and its log records.
	p := &Process{
		Cluster: &Cluster{Scheduler: newScheduler(0, nil), Machines: m.Machines},
		machine: &Machine{ID: m.ID}, HasExited: true, peerSenders: map[Link]*sender{},
	}
	runtime := &Process{Cluster: p.Cluster, machine: p.machine}
	copied := &DiskImage{Engine: image.Engine.Clone(), records: image.records, endPosition: image.endPosition, Files: maps.Clone(image.Files)}
	routes := directory.New()
	replicas, err := partition.NewReplicaStore(partition.Config{
		Environment: nodeenv.Environment{
			Runtime: runtime, Network: p, Log: &simulatedLog{process: p, image: copied}, Files: simulatedFiles{p, copied},
			Engine: copied.Engine, Logger: slog.New(slog.DiscardHandler),
		},
		NodeID: m.ID, LoopCount: 1, Settings: m.Config.Settings, Directory: routes, Metrics: &metrics.Counters{},
	})
	if err != nil {
		m.ReportFailure("load the replicas of node %d after its crash: %w", m.ID, err)
		return nil, routes
	}
	var lastIndexes map[uint64]uint64
	replicas.CollectStatus(func(statuses []*api.ReplicaStatus) {
		lastIndexes = map[uint64]uint64{}
		for _, status := range statuses {
			lastIndexes[status.Route.Partition.Id] = status.Log.GetLast().GetIndex()
		}
	})
	p.runEvents(func() bool { return lastIndexes != nil })
	return lastIndexes, routes
}
