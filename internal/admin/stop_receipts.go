package admin

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

func formatProcessKey(nodeID uint64) string { return fmt.Sprint("process/", nodeID) }

func formatReceiptKey(nodeID uint64) string { return fmt.Sprint("stop-receipt/", nodeID) }

// decodeProcessRecord returns nil for a record that is absent, or that an unsafe recovery has voided.
func decodeProcessRecord(stored *api.Value, unsafeRecoveryCount uint64) (*api.ProcessRecord, error) {
	record := &api.ProcessRecord{}
	if err := proto.Unmarshal(stored.Value, record); err != nil || !stored.Found || record.UnsafeRecoveryCount != unsafeRecoveryCount {
		return nil, err
	}
	return record, nil
}

// ListProcessRecords reads the records of nodeIDs in that order, with no unsafe recovery between those that it returns.
// The result has nil for a node without one.
func (a *Admin) ListProcessRecords(ctx context.Context, nodeIDs []uint64) ([]*api.ProcessRecord, error) {
	var keys []string
	for _, id := range nodeIDs {
		keys = append(keys, formatProcessKey(id))
	}
	values, err := a.readMetadataKeys(ctx, keys...)
	if err != nil {
		return nil, err
	}
	// The count must not be from before the read.
	count, err := a.CountMetadataUnsafeRecoveries(ctx)
	records := make([]*api.ProcessRecord, len(values))
	for index := 0; err == nil && index < len(values); index++ {
		records[index], err = decodeProcessRecord(values[index], count)
	}
	return records, err
}

// UpdateProcessRecord is UpdateMembership for the record of nodeID, which is empty at first.
func (a *Admin) UpdateProcessRecord(ctx context.Context, nodeID uint64, change func(*api.ProcessRecord) error) error {
	return a.updateMetadata(ctx, formatProcessKey(nodeID), func(stored *api.Value) ([]byte, error) {
		count, err := a.CountMetadataUnsafeRecoveries(ctx)
		if err != nil {
			return nil, err
		}
		record, err := decodeProcessRecord(stored, count)
		if err != nil {
			return nil, err
		}
		record = cmp.Or(record, &api.ProcessRecord{UnsafeRecoveryCount: count})
		err = change(record)
		return api.MustMarshal(record), err
	})
}

// PutStopReceipt replaces the receipt of the node. Only the node's ProcessRecord makes one valid.
func (a *Admin) PutStopReceipt(ctx context.Context, receipt *api.StopReceipt) error {
	return a.updateMetadata(ctx, formatReceiptKey(receipt.Process.NodeId), func(*api.Value) ([]byte, error) { return api.MustMarshal(receipt), nil })
}

// GetStopReceipt returns nil if the stored receipt is not that of process.
func (a *Admin) GetStopReceipt(ctx context.Context, process *api.NodeProcess) (*api.StopReceipt, error) {
	stored, err := a.readMetadata(ctx, formatReceiptKey(process.NodeId))
	if err != nil {
		return nil, err
	}
	receipt := &api.StopReceipt{}
	if err := proto.Unmarshal(stored.Value, receipt); err != nil || !proto.Equal(receipt.Process, process) {
		return nil, err
	}
	return receipt, nil
}
