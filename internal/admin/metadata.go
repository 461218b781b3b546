package admin

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// partitionIDKey holds the highest partition ID in use, as a varint. Like api.MembershipKey, it is
// absent until its first update, which derives it from the founding directory.
const partitionIDKey = "last-partition-id"

// metadataTimeout bounds one request to the metadata partition. It exceeds a
// failover and the demotion of a dead voter.
const metadataTimeout = 10 * time.Second

// GetMembership returns the committed members and format version.
func (a *Admin) GetMembership(ctx context.Context) (*api.Membership, error) {
	stored, err := a.readMetadata(ctx, api.MembershipKey)
	if err != nil {
		return nil, err
	}
	return a.decodeMembership(ctx, stored)
}

// UpdateMembership atomically applies change, unless that returns an error. It
// calls change again after a conflict, so change must be idempotent.
func (a *Admin) UpdateMembership(ctx context.Context, change func(*api.Membership) error) error {
	return a.updateMetadata(ctx, api.MembershipKey, func(stored *api.Value) ([]byte, error) {
		membership, err := a.decodeMembership(ctx, stored)
		if err == nil {
			err = change(membership)
		}
		return api.MustMarshal(membership), err
	})
}

func (a *Admin) decodeMembership(ctx context.Context, stored *api.Value) (*api.Membership, error) {
	membership := &api.Membership{}
	if stored.Found {
		return membership, proto.Unmarshal(stored.Value, membership)
	}
	founders, err := a.ListNodes(ctx)
	for _, founder := range founders {
		membership.Members = append(membership.Members, &api.Member{Id: founder.Id, Address: founder.Address})
		membership.FormatVersion = max(membership.FormatVersion, founder.FormatVersion)
	}
	return membership, err
}

// partitionIDsPerUnsafeRecovery exceeds the IDs that are allocated between two unsafe recoveries of the
// metadata partition.
const partitionIDsPerUnsafeRecovery = 10_000_000

// AllocatePartitionID returns an ID that no other call returns. A resumed metadata partition
// may have lost allocations of which no node knows, so it continues in a new block of IDs.
func (a *Admin) AllocatePartitionID(ctx context.Context) (id uint64, err error) {
	err = a.updateMetadata(ctx, partitionIDKey, func(stored *api.Value) ([]byte, error) {
		if id, _ = binary.Uvarint(stored.Value); !stored.Found {
			spans, err := a.router.LookupRange(ctx, nil, nil, 0)
			if err != nil {
				return nil, err
			}
			for _, span := range spans {
				id = max(id, span.Id)
			}
		}
		unsafeRecoveryCount, err := a.CountMetadataUnsafeRecoveries(ctx)
		if err != nil {
			return nil, err
		}
		id = max(id, unsafeRecoveryCount*partitionIDsPerUnsafeRecovery) + 1
		return binary.AppendUvarint(nil, id), nil
	})
	return id, err
}

// CountMetadataUnsafeRecoveries returns how often an operator has resumed the metadata partition.
func (a *Admin) CountMetadataUnsafeRecoveries(ctx context.Context) (uint64, error) {
	response, err := a.callMetadata(ctx, router.NewLocateRequest(api.MetadataPartitionID))
	return response.GetRoute().GetPartition().GetUnsafeRecoveryCount(), err
}

// ReservePartitionIDs keeps AllocatePartitionID from returning the IDs up to lastID.
func (a *Admin) ReservePartitionIDs(ctx context.Context, lastID uint64) error {
	return a.updateMetadata(ctx, partitionIDKey, func(stored *api.Value) ([]byte, error) {
		allocatedID, _ := binary.Uvarint(stored.Value)
		return binary.AppendUvarint(nil, max(allocatedID, lastID)), nil
	})
}

func (a *Admin) readMetadata(ctx context.Context, key string) (*api.Value, error) {
	values, err := a.readMetadataKeys(ctx, key)
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// readMetadataKeys reads keys in order, in one request unless the leader answers only a prefix.
func (a *Admin) readMetadataKeys(ctx context.Context, keys ...string) (values []*api.Value, err error) {
	for len(values) < len(keys) {
		read := &api.Read{}
		for _, key := range keys[len(values):] {
			read.Keys = append(read.Keys, []byte(key))
		}
		response, err := a.callMetadata(ctx, &api.Request{Body: &api.Request_Read{Read: read}})
		if err != nil {
			return nil, err
		}
		page := response.GetResult().GetValues()
		if len(page) == 0 || len(page) > len(read.Keys) {
			return nil, fmt.Errorf("read of metadata keys %q returned %d values, expected 1 to %d", read.Keys, len(page), len(read.Keys))
		}
		values = append(values, page...)
	}
	return values, nil
}

// updateMetadata replaces a row by compare-and-swap.
func (a *Admin) updateMetadata(ctx context.Context, key string, change func(*api.Value) ([]byte, error)) error {
	for attemptCount := 1; ; attemptCount++ {
		stored, err := a.readMetadata(ctx, key)
		if err != nil {
			return err
		}
		value, err := change(stored)
		if err != nil {
			return err
		}
		request := a.newSwapRequest([]byte(key), stored, value)
		response, err := a.callMetadata(ctx, request)
		if err != nil {
			a.releaseSwap(request.GetCommit().Header.Id)
			return err
		}
		if response.Outcome.IsCommitted() {
			return nil
		}
		// After an expired outcome, the router dates the next ID by the response's bound.
		if !response.Outcome.IsFinal() && response.ExpiryBound == nil {
			return fmt.Errorf("update of metadata key %q has outcome %s; check this machine's clock", key, response.Outcome.GetState())
		}
		if err := a.platform.Sleep(ctx, a.router.GetBackoff(attemptCount)); err != nil {
			return err
		}
	}
}

// releaseSwap ends, in the background, the context of an unanswered commit, which a switch
// may have handed off. After a failure, that context expires.
func (a *Admin) releaseSwap(id []byte) {
	a.platform.Go(func() {
		_, _ = a.callMetadata(context.Background(), &api.Request{Body: &api.Request_Release{Release: &api.Release{FencedIds: [][]byte{id}}}})
	})
}

func (a *Admin) newSwapRequest(key []byte, stored *api.Value, value []byte) *api.Request {
	condition := &api.Condition{Kind: api.ConditionKind_CONDITION_KIND_ABSENT, Key: key}
	if stored.Found {
		condition.Kind, condition.Value = api.ConditionKind_CONDITION_KIND_EQUAL, stored.Value
	}
	now := a.platform.GetWallTime()
	id := api.NewTransactionID(a.router.AdjustStartTime(now), a.platform.GetRandom(), api.MetadataPartitionID)
	return &api.Request{Body: &api.Request_Commit{Commit: &api.Commit{
		Header:       &api.TransactionHeader{Id: id[:], Priority: now, Sequence: 1, TimeoutMs: uint32(metadataTimeout.Milliseconds())},
		Participants: []uint64{api.MetadataPartitionID},
		Conditions:   []*api.Condition{condition},
		Mutations:    []*api.Mutation{{Key: key, Value: value}},
	}}}
}

func (a *Admin) callMetadata(ctx context.Context, request *api.Request) (*api.Response, error) {
	// The metadata partition never splits.
	request.PartitionId, request.RangeGeneration = api.MetadataPartitionID, 1
	var deadline time.Duration
	if a.metadataTimeout != 0 {
		deadline = a.platform.GetMonotonicTime() + a.metadataTimeout
	}
	response, err := a.router.Call(ctx, request, deadline)
	if err != nil && router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_UNSPECIFIED {
		voters := a.router.GetRoute(api.MetadataPartitionID).Partition.GetVoters()
		return nil, fmt.Errorf("the metadata group, which needs a majority of nodes %v, is unavailable: %w", voters, err)
	}
	return response, err
}
