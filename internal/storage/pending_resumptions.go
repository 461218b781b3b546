package storage

import (
	"encoding/binary"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// pendingResumptionPrefix is followed by a partition ID.
var pendingResumptionPrefix = []byte{prefixLocal, 'r'}

func makePendingResumptionKey(partitionID uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(pendingResumptionPrefix), partitionID)
}

// SavePendingResumption records a resumption before its first write. The last batch of
// Store.Resume deletes the record.
func SavePendingResumption(target engine.Engine, resumption *api.ResumePartition) {
	batch := target.NewBatch()
	batch.Set(makePendingResumptionKey(resumption.GetSourceID()), api.MustMarshal(resumption))
	batch.Commit()
}

// DeletePendingResumption deletes a record of SavePendingResumption.
func DeletePendingResumption(target engine.Engine, partitionID uint64) {
	batch := target.NewBatch()
	batch.Delete(makePendingResumptionKey(partitionID))
	batch.Commit()
}

// LoadPendingResumptions returns the resumptions that a crash has interrupted.
func LoadPendingResumptions(source engine.Reader) (resumptions []*api.ResumePartition) {
	visitValues(source, pendingResumptionPrefix, func(value []byte) {
		resumptions = append(resumptions, api.MustUnmarshal(value, &api.ResumePartition{}))
	})
	return resumptions
}
