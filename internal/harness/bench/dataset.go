package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// partition is a partition that has room for benchmark keys.
type partition struct {
	id uint64
	// base is a key such that every key that begins with it is in the partition.
	base []byte
	// replicas are the node IDs at the start of the run.
	replicas []uint64
}

// findBaseKey returns a value for partition.base. It fails only for a range
// such as ["a", "a\x00"), which holds finitely many keys.
func findBaseKey(descriptor *api.Descriptor) (base []byte, ok bool) {
	base = bytes.Clone(descriptor.Start)
	for len(descriptor.End) > 0 && bytes.HasPrefix(descriptor.End, base) {
		if len(base) == len(descriptor.End) {
			return nil, false
		}
		// '!' is the lowest visible character.
		if descriptor.End[len(base)] > '!' {
			return append(base, '!'), true
		}
		base = append(base, 0)
	}
	return base, true
}

// formatMarker returns the part of a key that separates the data set with that
// name from user data and from other data sets.
func formatMarker(name string) string { return "/bench-" + name + "/" }

// newName returns a data set name with 50 random bits.
func newName() string { return strings.ToLower(rand.Text()[:10]) }

func (p partition) formatPrefix(name string) []byte {
	return slices.Concat(p.base, []byte(formatMarker(name)))
}

// dataSet is a set of accounts with the streams that this process ran on it.
type dataSet struct {
	layout workload.Layout
	// partitions is parallel to layout.Prefixes.
	partitions []partition
	streams    []*workload.Stream
}

func newDataSet(name string, partitions []partition, accountCount, oldRowsPerAccount int) *dataSet {
	prefixes := make([][]byte, len(partitions))
	for index, partition := range partitions {
		prefixes[index] = partition.formatPrefix(name)
	}
	layout := workload.NewLayout(prefixes, accountCount)
	layout.OldRowsPerAccount = oldRowsPerAccount
	return &dataSet{layout: layout, partitions: partitions}
}

// loadDataSet creates accounts under a new name and registers them for
// verification. With Options.Cache, the first call returns the cached accounts instead.
func (h *Harness) loadDataSet(ctx context.Context, partitions []partition, accountCount int) (*dataSet, error) {
	return h.loadDataSetWithLedger(ctx, partitions, accountCount, 0)
}

func (h *Harness) loadDataSetWithLedger(ctx context.Context, partitions []partition, accountCount, oldRowsPerAccount int) (*dataSet, error) {
	if h.hasCachedAccounts {
		h.hasCachedAccounts = false
		data, err := h.openDataSet(ctx, cachedDataSetName)
		h.dataSets = append(h.dataSets, data)
		return data, err
	}
	data := newDataSet(newName(), partitions, accountCount, oldRowsPerAccount)
	h.dataSets = append(h.dataSets, data)
	return data, h.loadAccounts(ctx, data, workload.AllPartitions)
}

func (h *Harness) loadAccounts(ctx context.Context, data *dataSet, shard workload.Shard) error {
	h.logProgress("loading %d accounts into %d partitions", data.layout.GetAccountCount()/shard.Count, len(data.partitions)/shard.Count)
	return workload.Load(ctx, NewStore(h.maintenanceClient), data.layout, shard)
}

func (d *dataSet) addStream(specification workload.Specification) *workload.Stream {
	stream := workload.NewStream(d.layout, specification)
	d.streams = append(d.streams, stream)
	return stream
}

func (d *dataSet) getPartitionID(account int) uint64 {
	return d.partitions[d.layout.GetPartition(account)].id
}

func (d *dataSet) listReceipts() []workload.Receipt {
	var receipts []workload.Receipt
	for _, stream := range d.streams {
		receipts = append(receipts, stream.GetReceipt())
	}
	return receipts
}
