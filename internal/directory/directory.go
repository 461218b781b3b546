// Package directory is a node's cache of all partition descriptors and node
// addresses. Entries merge by generation, so nodes can exchange them in any
// order. A Directory is safe for concurrent use, and its messages are immutable.
package directory

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/handoffdb/handoffdb/api"
)

// entry holds either a route or a node.
type entry struct {
	// version is the directory's version after the entry's last change.
	version uint64
	route   *api.Route
	node    *api.NodeInfo
}

// Directory is the cache.
type Directory struct {
	mutex      sync.RWMutex
	partitions map[uint64]*entry
	nodes      map[uint64]*entry
	byStart    *btree.BTreeG[*entry]
	byVersion  *btree.BTreeG[*entry]
	version    uint64
	// digest is the sum of a hash of each entry's identity and generation.
	digest uint64
}

// New returns an empty directory.
func New() *Directory {
	const degree = 16
	return &Directory{
		partitions: make(map[uint64]*entry), nodes: make(map[uint64]*entry),
		byStart: btree.NewG(degree, func(a, b *entry) bool {
			return bytes.Compare(a.route.Partition.Start, b.route.Partition.Start) < 0
		}),
		byVersion: btree.NewG(degree, func(a, b *entry) bool { return a.version < b.version }),
	}
}

func (e *entry) getHash() uint64 {
	id, generation := ^e.node.GetId(), e.node.GetGeneration()
	if e.route != nil {
		id, generation = e.route.Partition.Id, e.route.Partition.Generation
	}
	hash := id*0x9e3779b97f4a7c15 + generation
	for range 2 {
		hash = (hash ^ hash>>31) * 0xd6e8feb86659fd93
	}
	return hash ^ hash>>32
}

func (d *Directory) replace(entries map[uint64]*entry, id uint64, added *entry) {
	if previous := entries[id]; previous != nil {
		d.byVersion.Delete(previous)
		d.digest -= previous.getHash()
	}
	d.version++
	added.version, entries[id] = d.version, added
	d.byVersion.ReplaceOrInsert(added)
	d.digest += added.getHash()
}

// AddPartition stores a committed descriptor, and reports whether it is new.
func (d *Directory) AddPartition(partition *api.Descriptor) (isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	route := &api.Route{Partition: partition}
	if previous := d.partitions[partition.Id]; previous != nil {
		if previous.route.Partition.Generation >= partition.Generation {
			return false
		}
		if route.Term = previous.route.Term; partition.HasVoter(previous.route.LeaderId) {
			route.LeaderId = previous.route.LeaderId
		}
	}
	added := &entry{route: route}
	d.replace(d.partitions, partition.Id, added)
	if partition.Id != api.MetadataPartitionID {
		d.byStart.ReplaceOrInsert(added)
	}
	return true
}

// AddNode stores a node, and reports whether it is new.
func (d *Directory) AddNode(node *api.NodeInfo) (isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.nodes[node.Id]; previous != nil && previous.node.Generation >= node.Generation {
		return false
	}
	d.replace(d.nodes, node.Id, &entry{node: node})
	return true
}

// SetLeader records a leader hint. Hints are local and do not change the version.
func (d *Directory) SetLeader(partitionID, leaderID, term uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known := d.partitions[partitionID]; known != nil && term >= known.route.Term {
		known.route = &api.Route{Partition: known.route.Partition, LeaderId: leaderID, Term: term}
	}
}

// GetRoute returns the route of partitionID, or nil.
func (d *Directory) GetRoute(partitionID uint64) *api.Route {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if known := d.partitions[partitionID]; known != nil {
		return known.route
	}
	return nil
}

// ListRoutes returns up to limit routes of user partitions that overlap
// [start, end), in key order.
func (d *Directory) ListRoutes(start, end []byte, limit int) (routes []*api.Route) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	first := &entry{route: &api.Route{Partition: &api.Descriptor{Start: start}}}
	d.byStart.DescendLessOrEqual(first, func(e *entry) bool {
		first = e
		return false
	})
	d.byStart.AscendGreaterOrEqual(first, func(e *entry) bool {
		if e.route.Partition.Overlaps(start, end) {
			routes = append(routes, e.route)
		}
		return len(routes) < limit && api.IsBeforeEnd(e.route.Partition.Start, end)
	})
	return routes
}

// GetNode returns the entry of nodeID, or nil.
func (d *Directory) GetNode(nodeID uint64) *api.NodeInfo {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if known := d.nodes[nodeID]; known != nil {
		return known.node
	}
	return nil
}

// ListNodes returns all nodes in ID order.
func (d *Directory) ListNodes() []*api.NodeInfo {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	nodes := make([]*api.NodeInfo, 0, len(d.nodes))
	for _, id := range slices.Sorted(maps.Keys(d.nodes)) {
		nodes = append(nodes, d.nodes[id].node)
	}
	return nodes
}

// GetVersion returns the number of changes so far, and a hash of the content that
// is equal on nodes with equal directories.
func (d *Directory) GetVersion() (version, digest uint64) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.version, d.digest
}

// ListChanges returns up to limit entries that changed after version.
func (d *Directory) ListChanges(version uint64, limit int) *api.DirectoryUpdate {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	update := &api.DirectoryUpdate{FirstVersion: version, LastVersion: version}
	d.byVersion.AscendGreaterOrEqual(&entry{version: version + 1}, func(e *entry) bool {
		if update.LastVersion = e.version; e.route != nil {
			update.Partitions = append(update.Partitions, e.route.Partition)
		} else {
			update.Nodes = append(update.Nodes, e.node)
		}
		return len(update.Partitions)+len(update.Nodes) < limit
	})
	return update
}
