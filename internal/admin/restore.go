package admin

import (
	"context"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/router"
)

// restoreKey is the row of the metadata partition that holds an api.RestoreRecord.
const restoreKey = "restore"

// GetRestoreRecord returns the latest restore, which has generation 0 if there was none.
func (a *Admin) GetRestoreRecord(ctx context.Context) (*api.RestoreRecord, error) {
	stored, err := a.readMetadata(ctx, restoreKey)
	if err != nil {
		return nil, err
	}
	record := &api.RestoreRecord{}
	return record, proto.Unmarshal(stored.Value, record)
}

// UpdateRestoreRecord atomically applies change, unless that returns an error, and
// returns the result. It calls change again after a conflict.
func (a *Admin) UpdateRestoreRecord(ctx context.Context, change func(*api.RestoreRecord) error) (*api.RestoreRecord, error) {
	record := &api.RestoreRecord{}
	return record, a.updateMetadata(ctx, restoreKey, func(stored *api.Value) ([]byte, error) {
		err := proto.Unmarshal(stored.Value, record)
		if err == nil {
			err = change(record)
		}
		return api.MustMarshal(record), err
	})
}

// ConfirmRestoreRecord records that the unsafe recovery of the metadata partition after previousCount
// earlier ones has lost no commit.
func (a *Admin) ConfirmRestoreRecord(ctx context.Context, previousCount uint64) error {
	_, err := a.UpdateRestoreRecord(ctx, func(record *api.RestoreRecord) error {
		if record.IsCurrentAfter(previousCount) {
			record.ConfirmedUnsafeRecoveryCount = max(record.ConfirmedUnsafeRecoveryCount, previousCount+1)
		}
		return nil
	})
	return err
}

// BroadcastRestore executes a fence or a lift on every user partition.
func (a *Admin) BroadcastRestore(ctx context.Context, restore *api.Restore) error {
	request := &api.Request{Body: &api.Request_Restore{Restore: restore}}
	return a.router.VisitRange(ctx, nil, nil, request, 0, func(call *router.Call) error { return call.Err })
}

// FencePartitions is BroadcastRestore for a fence. It returns the losses that the partitions have had.
func (a *Admin) FencePartitions(ctx context.Context, generation uint64, fence *api.RestoreFence) (*api.KnownLosses, error) {
	request := &api.Request{Body: &api.Request_Restore{Restore: &api.Restore{Generation: generation, Step: &api.Restore_Fence{Fence: fence}}}}
	var times []int64
	err := a.router.VisitRange(ctx, nil, nil, request, 0, func(call *router.Call) error {
		if lostBefore := call.Response.GetTimestamp(); lostBefore != 0 {
			times = append(times, lostBefore)
		}
		return call.Err
	})
	slices.Sort(times)
	return &api.KnownLosses{Times: slices.Compact(times)}, err
}

// HasResumedPartition reports whether the known routes show an unsafe recovery by an operator.
func (a *Admin) HasResumedPartition(ctx context.Context) (bool, error) {
	spans, err := a.router.LookupRange(ctx, nil, nil, 0)
	isResumed := func(span *api.Descriptor) bool {
		return a.router.GetRoute(span.Id).Partition.GetUnsafeRecoveryCount() > 0
	}
	return slices.ContainsFunc(append(spans, &api.Descriptor{Id: api.MetadataPartitionID}), isResumed), err
}

// ListFences returns the number of user partitions with a restore's fence, and the others.
func (a *Admin) ListFences(ctx context.Context) (fencedCount int, unfenced []*api.Descriptor, err error) {
	// Only a fence refuses an empty read.
	request := &api.Request{Body: &api.Request_Read{Read: &api.Read{}}}
	err = a.router.VisitRange(ctx, nil, nil, request, 0, func(call *router.Call) error {
		if router.GetErrorCode(call.Err) == api.ErrorCode_ERROR_CODE_REFUSED {
			fencedCount++
			return nil
		}
		unfenced = append(unfenced, a.router.GetRoute(call.Request.PartitionId).Partition)
		return call.Err
	})
	return fencedCount, unfenced, err
}

// callRestore sends the step that newStep builds to the partition of key.
func (a *Admin) callRestore(ctx context.Context, key []byte, newStep func(span *api.Descriptor) *api.Restore) (*api.Response, error) {
	return a.router.CallByKey(ctx, key, func(span *api.Descriptor) *api.Request {
		return &api.Request{Body: &api.Request_Restore{Restore: newStep(span)}}
	})
}

// WriteUnderFence applies writes, which are in key order, to partitions that generation
// has fenced. They are not atomic.
func (a *Admin) WriteUnderFence(ctx context.Context, generation uint64, writes []*api.RestoreWrite) error {
	for len(writes) > 0 {
		var count int
		_, err := a.callRestore(ctx, writes[0].Key, func(span *api.Descriptor) *api.Restore {
			if count = slices.IndexFunc(writes, func(write *api.RestoreWrite) bool { return !span.ContainsKey(write.Key) }); count < 0 {
				count = len(writes)
			}
			return &api.Restore{Generation: generation, Step: &api.Restore_Writes{Writes: &api.RestoreWrites{Writes: writes[:count]}}}
		})
		if err != nil {
			return err
		}
		writes = writes[count:]
	}
	return nil
}

// ScanUnderFence yields the rows of [start, end) from partitions that generation has
// fenced. With generation 0 it reads partitions without a fence, each page at its own
// instant. An error is yielded last.
func (a *Admin) ScanUnderFence(ctx context.Context, generation uint64, start, end []byte) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for pageStart := start; api.IsBeforeEnd(pageStart, end); {
			read := &api.RestoreRead{}
			response, err := a.callRestore(ctx, pageStart, func(span *api.Descriptor) *api.Restore {
				read.Start, read.End = span.ClampRange(pageStart, end)
				return &api.Restore{Generation: generation, Step: &api.Restore_Read{Read: read}}
			})
			if err != nil {
				yield(client.Row{}, err)
				return
			}
			for _, row := range response.Result.GetRows() {
				if !yield(client.Row{Key: row.Key, Value: row.Value}, nil) {
					return
				}
			}
			if pageStart = response.Result.GetResumeKey(); len(pageStart) == 0 {
				pageStart = read.End
			}
			if len(pageStart) == 0 {
				return
			}
		}
	}
}

// GetTransactionOrigins returns a time after the start time in the ID of every transaction
// whose effects the cluster holds, whatever its client's clock showed.
// sourceTags are those of the clusters that restored rows have come through.
func (a *Admin) GetTransactionOrigins(ctx context.Context) (bound int64, sourceTags []uint64, err error) {
	request := &api.Request{Body: &api.Request_Read{Read: &api.Read{}}}
	err = a.router.VisitRange(ctx, nil, nil, request, 0, func(call *router.Call) error {
		bound, sourceTags = max(bound, call.Response.GetTimestamp()), append(sourceTags, call.Response.GetSourceTags()...)
		return call.Err
	})
	slices.Sort(sourceTags)
	return bound, slices.Compact(sourceTags), err
}
