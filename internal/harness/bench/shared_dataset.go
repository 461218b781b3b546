package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// A named data set is shared by several processes through rows under its marker:
// one manifest, and one streamRecord per stream.
const (
	manifestSuffix = "manifest"
	streamSuffix   = "stream/"
)

// manifest fixes a data set's keys, so that they do not change with the routes.
type manifest struct {
	Bases             [][]byte `json:"bases"`
	AccountCount      int      `json:"account_count"`
	OldRowsPerAccount int      `json:"old_rows_per_account,omitempty"`
}

// streamRecord announces a stream before its first payment.
type streamRecord struct {
	// Receipt is nil while the stream runs.
	Receipt *workload.Receipt `json:"receipt"`
}

// createManifest stores a manifest for the current routes, unless one exists.
func (h *Harness) createManifest(ctx context.Context, name string, accountCount, oldRowsPerAccount int) error {
	description := manifest{AccountCount: accountCount, OldRowsPerAccount: oldRowsPerAccount}
	for _, partition := range h.partitions {
		description.Bases = append(description.Bases, partition.base)
	}
	value, err := json.Marshal(description)
	if err != nil {
		return err
	}
	err = h.maintenanceClient.Apply(ctx, client.Insert([]byte(formatMarker(name)+manifestSuffix), value))
	if _, exists := errors.AsType[*client.ConditionError](err); exists {
		return nil
	}
	return err
}

func (h *Harness) openDataSet(ctx context.Context, name string) (*dataSet, error) {
	value, found, err := h.maintenanceClient.Get(ctx, []byte(formatMarker(name)+manifestSuffix))
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("data set %q does not exist; run its load phase first", name)
	}
	var description manifest
	if err := json.Unmarshal(value, &description); err != nil {
		return nil, fmt.Errorf("decode manifest of data set %q: %w", name, err)
	}
	partitions := make([]partition, len(description.Bases))
	for index, base := range description.Bases {
		position, isExact := slices.BinarySearchFunc(h.partitions, base, func(p partition, key []byte) int { return bytes.Compare(p.base, key) })
		if !isExact {
			position = max(position-1, 0)
		}
		partitions[index] = partition{id: h.partitions[position].id, base: base}
	}
	return newDataSet(name, partitions, description.AccountCount, description.OldRowsPerAccount), nil
}

func (h *Harness) storeStreamRecord(ctx context.Context, name string, streamID uint64, record streamRecord) error {
	value, err := json.Marshal(record)
	if err != nil {
		return err
	}
	// The receipt of an overloaded run exceeds one value, so its parts get consecutive keys.
	var writes []client.Operation
	for part := range slices.Chunk(value, api.MaxValueBytes) {
		writes = append(writes, client.Put(fmt.Appendf(nil, "%s%s%x/%04d", formatMarker(name), streamSuffix, streamID, len(writes)), part))
	}
	if err := retryWhileRetryable(ctx, func(ctx context.Context) error { return h.maintenanceClient.Apply(ctx, writes...) }); err != nil {
		return fmt.Errorf("store the record of stream %x: %w", streamID, err)
	}
	return nil
}

// waitForReceipts returns the receipts of a data set once no stream is running.
func (h *Harness) waitForReceipts(ctx context.Context, name string) (receipts []workload.Receipt, err error) {
	start, end := getPrefixRange([]byte(formatMarker(name) + streamSuffix))
	err = waitUntil(ctx, fmt.Sprintf("all runs on data set %q have finished", name), slowPollInterval, func(ctx context.Context) error {
		var parts bytes.Buffer
		for row, err := range h.maintenanceClient.Scan(ctx, start, end) {
			if err != nil {
				return err
			}
			parts.Write(row.Value)
		}
		receipts = nil
		for decoder := json.NewDecoder(&parts); decoder.More(); {
			var record streamRecord
			if err := decoder.Decode(&record); err != nil {
				return fmt.Errorf("decode stream record %d: %w", len(receipts)+1, err)
			}
			if record.Receipt == nil {
				return fmt.Errorf("stream record %d under key %q has no receipt", len(receipts)+1, start)
			}
			receipts = append(receipts, *record.Receipt)
		}
		return nil
	})
	return receipts, err
}

// getPrefixRange returns the range of the printable keys that begin with prefix.
func getPrefixRange(prefix []byte) (start, end []byte) {
	return prefix, append(bytes.Clone(prefix), 0xff)
}
