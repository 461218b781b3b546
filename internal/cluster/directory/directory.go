// Package directory is a node's cache of all partition descriptors and node addresses, and of
// the cluster's policy. Entries merge by generation, so nodes can exchange them in any
// order. A Directory is safe for concurrent use, and its results are immutable.
//
// A descriptor is part of its partition's replicated state, and copies spread by gossip: a
// ping carries a hash of the sender's directory, and the receiver pulls a summary of what has
// changed, and then the descriptors that it lacks. Any node therefore answers route lookups.
// Leaders are not gossiped; clients ask the nodes for them.
package directory

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// maxRouteBytes leaves room in a response for one more route, and for the nodes.
const maxRouteBytes = api.MaxResponseBytes - 1<<20

// entry holds a route without a leader, a node or the policy. It is immutable.
type entry struct {
	// version is the directory's version after the entry was added.
	version uint64
	route   *api.Route
	node    *api.NodeInfo
	policy  *api.ClusterPolicy
}

// partitionItem holds its key, so that a lookup allocates no entry.
type partitionItem struct {
	id    uint64
	entry *entry
}

// Directory is the cache.
type Directory struct {
	mutex      sync.RWMutex
	partitions *btree.BTreeG[partitionItem]
	byStart    *btree.BTreeG[*entry]
	byVersion  *btree.BTreeG[*entry]
	// hints holds the routes that have a leader or a term, by partition ID.
	hints map[uint64]*api.Route
	nodes map[uint64]*entry
	// nodeEntries holds the nodes in ID order. It is nil after a change.
	nodeEntries []*api.NodeInfo
	// policy is nil for the default. It is written under mutex.
	policy atomic.Pointer[entry]
	// formatVersion is the highest that any node entry has had.
	formatVersion uint32
	version       uint64
	// digest is the sum of a hash of each entry's identity and generation.
	digest uint64
}

// New returns an empty directory.
func New() *Directory {
	const degree = 16
	return &Directory{
		partitions: btree.NewG(degree, func(a, b partitionItem) bool { return a.id < b.id }),
		byStart: btree.NewG(degree, func(a, b *entry) bool {
			return bytes.Compare(a.route.Partition.Start, b.route.Partition.Start) < 0
		}),
		byVersion: btree.NewG(degree, func(a, b *entry) bool { return a.version < b.version }),
		hints:     make(map[uint64]*api.Route), nodes: make(map[uint64]*entry),
	}
}

// Clone returns an independent directory that shares memory with d until either changes.
func (d *Directory) Clone() *Directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := &Directory{
		partitions: d.partitions.Clone(), byStart: d.byStart.Clone(), byVersion: d.byVersion.Clone(),
		hints: maps.Clone(d.hints), nodes: maps.Clone(d.nodes), nodeEntries: d.nodeEntries,
		formatVersion: d.formatVersion, version: d.version, digest: d.digest,
	}
	clone.policy.Store(d.policy.Load())
	return clone
}

func (e *entry) getHash() uint64 {
	id, generation := ^e.node.GetId(), e.node.GetGeneration()
	if e.route != nil {
		id, generation = e.route.Partition.Id, e.route.Partition.Generation
	} else if e.policy != nil {
		generation = uint64(crc32.ChecksumIEEE(api.MustMarshal(e.policy)))
	}
	hash := id*0x9e3779b97f4a7c15 + generation
	for range 2 {
		hash = (hash ^ hash>>31) * 0xd6e8feb86659fd93
	}
	return hash ^ hash>>32
}

// replace records a change. previous may be nil.
func (d *Directory) replace(previous, added *entry) {
	if previous != nil {
		d.byVersion.Delete(previous)
		d.digest -= previous.getHash()
	}
	d.version++
	added.version = d.version
	d.byVersion.ReplaceOrInsert(added)
	d.digest += added.getHash()
}

func (d *Directory) findPartition(partitionID uint64) *entry {
	item, _ := d.partitions.Get(partitionItem{id: partitionID})
	return item.entry
}

// isSuccessor compares two descriptors with one ID. Their starts differ only after splits of diverged logs.
func isSuccessor(partition, previous *api.Descriptor) bool {
	return cmp.Or(cmp.Compare(partition.Generation, previous.Generation), bytes.Compare(partition.Start, previous.Start)) > 0
}

func (d *Directory) removePartition(removed *entry) {
	id := removed.route.Partition.Id
	if indexed, _ := d.byStart.Get(removed); indexed == removed {
		d.byStart.Delete(removed)
	}
	d.partitions.Delete(partitionItem{id: id})
	d.byVersion.Delete(removed)
	delete(d.hints, id)
	d.digest -= removed.getHash()
}

func (d *Directory) findByStart(partition *api.Descriptor) *api.Descriptor {
	if found, _ := d.byStart.Get(&entry{route: &api.Route{Partition: partition}}); found != nil && partition.Id != api.MetadataPartitionID {
		return found.route.Partition
	}
	return nil
}

// FindByStart returns the user partition with the start of partition, or nil.
func (d *Directory) FindByStart(partition *api.Descriptor) *api.Descriptor {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.findByStart(partition)
}

// AddPartition stores a committed descriptor, and reports whether it is new.
func (d *Directory) AddPartition(partition *api.Descriptor) (isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.findPartition(partition.Id)
	if previous != nil && !isSuccessor(partition, previous.route.Partition) || d.findByStart(partition).Replaces(partition) {
		return false
	}
	if previous != nil && !bytes.Equal(previous.route.Partition.Start, partition.Start) {
		d.removePartition(previous)
		previous = nil
	}
	for _, id := range partition.ReplacedIds {
		if replaced := d.findPartition(id); replaced != nil && partition.Replaces(replaced.route.Partition) {
			d.removePartition(replaced)
		}
	}
	if hint := d.hints[partition.Id]; hint != nil {
		route := &api.Route{Partition: partition, Term: hint.Term}
		if partition.HasVoter(hint.LeaderId) {
			route.LeaderId = hint.LeaderId
		}
		d.hints[partition.Id] = route
	}
	added := &entry{route: &api.Route{Partition: partition}}
	d.replace(previous, added)
	d.partitions.ReplaceOrInsert(partitionItem{partition.Id, added})
	if partition.Id != api.MetadataPartitionID {
		d.byStart.ReplaceOrInsert(added)
	}
	return true
}

// AddNode stores a node, and reports whether it is new.
func (d *Directory) AddNode(node *api.NodeInfo) (isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.nodes[node.Id]
	if previous != nil && previous.node.Generation >= node.Generation {
		return false
	}
	added := &entry{node: node}
	d.replace(previous, added)
	d.nodes[node.Id], d.nodeEntries = added, nil
	d.formatVersion = max(d.formatVersion, node.FormatVersion)
	return true
}

// AddPolicy stores a committed policy, which may be nil, and reports whether it is new.
func (d *Directory) AddPolicy(policy *api.ClusterPolicy) (isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if api.ComparePolicies(policy, d.GetPolicy()) <= 0 {
		return false
	}
	added := &entry{policy: policy}
	d.replace(d.policy.Load(), added)
	d.policy.Store(added)
	return true
}

// GetPolicy returns the newest known policy, or nil for the default. It takes no lock.
func (d *Directory) GetPolicy() *api.ClusterPolicy {
	if known := d.policy.Load(); known != nil {
		return known.policy
	}
	return nil
}

// SetLeader records a leader hint. Hints are local and do not change the version.
func (d *Directory) SetLeader(partitionID, leaderID, term uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known := d.findPartition(partitionID); known != nil && term >= d.hints[partitionID].GetTerm() {
		d.hints[partitionID] = &api.Route{Partition: known.route.Partition, LeaderId: leaderID, Term: term}
	}
}

// GetRoute returns the route of partitionID, or nil.
func (d *Directory) GetRoute(partitionID uint64) *api.Route {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if hint := d.hints[partitionID]; hint != nil {
		return hint
	}
	if known := d.findPartition(partitionID); known != nil {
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
			routes = append(routes, cmp.Or(d.hints[e.route.Partition.Id], e.route))
		}
		return len(routes) < limit && api.IsBeforeEnd(e.route.Partition.Start, end)
	})
	return routes
}

// ListRoutePage is like ListRoutes, but returns only as many routes as fit in a response.
func (d *Directory) ListRoutePage(start, end []byte) []*api.Route {
	routes, byteCount := d.ListRoutes(start, end, api.MaxRoutesPerResponse), 0
	for index, route := range routes {
		if byteCount += route.SizeVT(); byteCount >= maxRouteBytes {
			return routes[:index+1]
		}
	}
	return routes
}

// ListLeaders returns up to limit known leaders, ordered by partition ID.
func (d *Directory) ListLeaders(limit int) (leaders []*api.LeaderHint) {
	d.mutex.RLock()
	routes := slices.Collect(maps.Values(d.hints))
	d.mutex.RUnlock()
	for _, route := range routes {
		if route.LeaderId != 0 {
			leaders = append(leaders, &api.LeaderHint{PartitionId: route.Partition.Id, LeaderId: route.LeaderId, Term: route.Term})
		}
	}
	slices.SortFunc(leaders, func(a, b *api.LeaderHint) int { return cmp.Compare(a.PartitionId, b.PartitionId) })
	return leaders[:min(len(leaders), limit)]
}

func (d *Directory) findNode(nodeID uint64) *api.NodeInfo {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if known := d.nodes[nodeID]; known != nil {
		return known.node
	}
	return nil
}

// GetNode returns the entry of nodeID, or nil if the node is unknown or removed.
func (d *Directory) GetNode(nodeID uint64) *api.NodeInfo {
	if node := d.findNode(nodeID); !node.GetRemoved() {
		return node
	}
	return nil
}

// IsRemoved reports whether nodeID has been decommissioned.
func (d *Directory) IsRemoved(nodeID uint64) bool { return d.findNode(nodeID).GetRemoved() }

// ListNodeEntries returns all nodes in ID order, removed ones included.
func (d *Directory) ListNodeEntries() []*api.NodeInfo {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nodeEntries == nil {
		for _, known := range d.nodes {
			d.nodeEntries = append(d.nodeEntries, known.node)
		}
		slices.SortFunc(d.nodeEntries, api.CompareNodes)
	}
	return d.nodeEntries
}

// ListNodes returns the nodes that are not removed, in ID order.
func (d *Directory) ListNodes() []*api.NodeInfo {
	return slices.DeleteFunc(slices.Clone(d.ListNodeEntries()), (*api.NodeInfo).GetRemoved)
}

// GetFormatVersion returns the highest format version that a node has published.
func (d *Directory) GetFormatVersion() uint32 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.formatVersion
}

// IsActive reports whether the node may write or send feature.
func (d *Directory) IsActive(feature format.Feature) bool {
	return format.IsActive(feature, d.GetFormatVersion())
}

// AllowsReceipts reports whether the format version and the metadata partition allow stop receipts.
func (d *Directory) AllowsReceipts() bool {
	metadata := d.GetRoute(api.MetadataPartitionID).GetPartition()
	return d.IsActive(format.StopReceipts) && len(metadata.GetVoters())+len(metadata.GetLearners()) >= api.MaxVoterCount
}

// GetVersion returns the number of changes so far, and a hash of the content that
// is equal on nodes with equal directories.
func (d *Directory) GetVersion() (version, digest uint64) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.version, d.digest
}

// ListChanges returns up to limit entries that changed after version.
func (d *Directory) ListChanges(version uint64, limit int) *peerpb.DirectoryUpdate {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	update := &peerpb.DirectoryUpdate{FirstVersion: version, LastVersion: version}
	d.byVersion.AscendGreaterOrEqual(&entry{version: version + 1}, func(e *entry) bool {
		switch update.LastVersion = e.version; {
		case e.route != nil:
			update.Partitions = append(update.Partitions, e.route.Partition)
		case e.node != nil:
			update.Nodes = append(update.Nodes, e.node)
		default:
			update.Policy = e.policy
		}
		return len(update.Partitions)+len(update.Nodes) < limit
	})
	return update
}

// GetNewestDescriptor returns the directory's descriptor of partition if that is newer, and otherwise partition.
func (d *Directory) GetNewestDescriptor(partition *api.Descriptor) *api.Descriptor {
	if known := d.GetRoute(partition.Id).GetPartition(); known.GetGeneration() > partition.Generation {
		return known
	}
	return partition
}
