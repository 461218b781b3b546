package storage

import (
	"encoding/binary"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// pendingUnsafeRecoveryPrefix is followed by a partition ID.
var pendingUnsafeRecoveryPrefix = []byte{prefixLocal, 'r'}

func makePendingUnsafeRecoveryKey(partitionID uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(pendingUnsafeRecoveryPrefix), partitionID)
}

// SavePendingUnsafeRecovery records an unsafe recovery before its first write. The last batch of
// Store.Resume deletes the record.
func SavePendingUnsafeRecovery(target engine.Engine, request *api.ResumePartition) {
	batch := target.NewBatch()
	batch.Set(makePendingUnsafeRecoveryKey(request.GetSourceID()), api.MustMarshal(request))
	batch.Commit()
}

// DeletePendingUnsafeRecovery deletes a record of SavePendingUnsafeRecovery.
func DeletePendingUnsafeRecovery(target engine.Engine, partitionID uint64) {
	batch := target.NewBatch()
	batch.Delete(makePendingUnsafeRecoveryKey(partitionID))
	batch.Commit()
}

// LoadPendingUnsafeRecoveries returns the unsafe recoveries that a crash has interrupted.
func LoadPendingUnsafeRecoveries(source engine.Reader) (requests []*api.ResumePartition) {
	visitValues(source, pendingUnsafeRecoveryPrefix, func(value []byte) {
		requests = append(requests, api.MustUnmarshal(value, &api.ResumePartition{}))
	})
	return requests
}
