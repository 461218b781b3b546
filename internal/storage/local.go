package storage

import (
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// formatVersion is the version of the key layout and of the log's commands.
const formatVersion = 1

var (
	formatKey   = []byte{prefixLocal, 'f'}
	drainingKey = []byte{prefixLocal, 'd'}
	policyKey   = []byte{prefixLocal, 'p', 'o'}
)

// IsInitialized reports whether Initialize has run on source. It returns an
// error for data of another format version.
func IsInitialized(source engine.Getter) (bool, error) {
	version, found := source.Get(formatKey)
	if found && (len(version) != 1 || version[0] != formatVersion) {
		return false, fmt.Errorf("storage has format version %v, expected %d", version, formatVersion)
	}
	return found, nil
}

// Initialize durably writes the founding directory, and an empty replica of
// each of its partitions that lists nodeID.
func Initialize(target engine.Engine, nodeID uint64, founding *peerpb.DirectoryUpdate) {
	SaveDirectory(target, founding)
	batch := target.NewBatch()
	for _, partition := range founding.Partitions {
		if partition.HasReplica(nodeID) {
			batch.Set(makeIDKey(prefixState, partition.Id), api.MustMarshal(newState(partition)))
		}
	}
	batch.Set(formatKey, []byte{formatVersion})
	batch.Commit()
	target.Flush()
}

// SaveDirectory caches directory entries.
func SaveDirectory(target engine.Engine, update *peerpb.DirectoryUpdate) {
	batch := target.NewBatch()
	for _, partition := range update.Partitions {
		batch.Set(makeIDKey(prefixDescriptor, partition.Id), api.MustMarshal(partition))
	}
	for _, node := range update.Nodes {
		batch.Set(makeIDKey(prefixNode, node.Id), api.MustMarshal(node))
	}
	if update.Policy != nil {
		batch.Set(policyKey, api.MustMarshal(update.Policy))
	}
	batch.Commit()
}

// LoadDirectory returns the cached directory entries and the descriptors that
// removed replicas from this node.
func LoadDirectory(source engine.Reader) *peerpb.DirectoryUpdate {
	update := &peerpb.DirectoryUpdate{}
	for _, prefix := range []byte{prefixDescriptor, prefixTombstone} {
		visitValues(source, []byte{prefix}, func(value []byte) {
			update.Partitions = append(update.Partitions, api.MustUnmarshal(value, &api.Descriptor{}))
		})
	}
	visitValues(source, []byte{prefixNode}, func(value []byte) {
		update.Nodes = append(update.Nodes, api.MustUnmarshal(value, &api.NodeInfo{}))
	})
	if value, found := source.Get(policyKey); found {
		update.Policy = api.MustUnmarshal(value, &api.ClusterPolicy{})
	}
	return update
}

// HasTombstone reports whether a replica of partitionID has ever been removed from source.
func HasTombstone(source engine.Reader, partitionID uint64) bool {
	_, found := source.Get(makeIDKey(prefixTombstone, partitionID))
	return found
}

// SaveDraining records whether the node is drained.
func SaveDraining(target engine.Engine, isDraining bool) {
	batch := target.NewBatch()
	if isDraining {
		batch.Set(drainingKey, nil)
	} else {
		batch.Delete(drainingKey)
	}
	batch.Commit()
}

// LoadDraining returns the value recorded by SaveDraining.
func LoadDraining(source engine.Reader) bool {
	_, found := source.Get(drainingKey)
	return found
}

// ListPartitionIDs returns the partitions that have a replica in source.
func ListPartitionIDs(source engine.Reader) (ids []uint64) {
	visitValues(source, []byte{prefixState}, func(value []byte) {
		state, _ := decodeState(value)
		ids = append(ids, state.Partition.Id)
	})
	return ids
}
