package storage

import (
	"encoding/binary"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// A build of format version 1 ignores these keys.
var (
	clusterRecordKey = []byte{prefixLocal, 'C'}
	ticketKey        = []byte{prefixLocal, 'T'}
)

// SaveClusterRecord records the node's cluster. It is durable after the next flush.
func SaveClusterRecord(target engine.Engine, record *api.ClusterRecord) {
	batch := target.NewBatch()
	batch.Set(clusterRecordKey, api.MustMarshal(record))
	batch.Commit()
}

// LoadClusterRecord returns the argument of the last SaveClusterRecord, or nil.
func LoadClusterRecord(source engine.Getter) *api.ClusterRecord {
	if value, found := source.Get(clusterRecordKey); found {
		return api.MustUnmarshal(value, &api.ClusterRecord{})
	}
	return nil
}

// SaveTicket durably records the founding ticket of an engine that is not initialized.
func SaveTicket(target engine.Engine, ticket uint64) {
	batch := target.NewBatch()
	batch.Set(ticketKey, binary.AppendUvarint(nil, ticket))
	batch.Commit()
	target.Flush()
}

// LoadTicket returns the argument of SaveTicket, or 0.
func LoadTicket(source engine.Reader) uint64 {
	value, _ := source.Get(ticketKey)
	ticket, _ := binary.Uvarint(value)
	return ticket
}
