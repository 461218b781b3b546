package backup

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// State describes the cluster's latest restore. "partition recover" can turn back its record,
// or the fences of some partitions, so neither then proves the other.
type State struct {
	// Record is empty if the fences do not confirm the stored one.
	Record *api.RestoreRecord
	// IsUnknown is set if fences exist that Record does not explain. The cluster's rows may
	// then be those of any backup, or of applications.
	IsUnknown bool
	// HasLiftedUnknown is set by an Abandon that has found such fences, and has kept all rows.
	HasLiftedUnknown bool

	stored *api.RestoreRecord
	// lastGeneration is at or above that of every run so far.
	lastGeneration uint64
	// unfenced holds the partitions without a fence, if IsUnknown.
	unfenced []*api.Descriptor
}

// GetState needs all partitions if one has ever been resumed, and otherwise only the metadata.
func GetState(ctx context.Context, cluster *admin.Admin) (*State, error) {
	// The fences and the record agree only if no run has changed the record in between.
	for state := (*State)(nil); ; {
		stored, err := cluster.GetRestoreRecord(ctx)
		if err != nil {
			return nil, err
		}
		if state != nil && proto.Equal(stored, state.stored) {
			return state, nil
		}
		if state, err = compareWithFences(ctx, cluster, stored); err != nil {
			return nil, err
		}
	}
}

func compareWithFences(ctx context.Context, cluster *admin.Admin, stored *api.RestoreRecord) (*State, error) {
	unsafeRecoveryCount, err := cluster.CountMetadataUnsafeRecoveries(ctx)
	if err != nil {
		return nil, err
	}
	// Each unsafe recovery starts a new block of generations, above those of the lost records.
	state := &State{Record: stored, stored: stored, lastGeneration: max(stored.Generation, unsafeRecoveryCount*api.GenerationsPerUnsafeRecovery)}
	if isResumed, err := cluster.HasResumedPartition(ctx); err != nil || !isResumed {
		return state, err
	}
	fencedCount, unfenced, err := cluster.ListFences(ctx)
	if err != nil {
		return nil, err
	}
	isConfirmed := stored.IsCurrentAfter(unsafeRecoveryCount)
	switch stored.Phase {
	case api.RestorePhase_RESTORE_PHASE_NONE:
		isConfirmed = fencedCount == 0
	case api.RestorePhase_RESTORE_PHASE_WRITING, api.RestorePhase_RESTORE_PHASE_DELETING:
		isConfirmed = isConfirmed && len(unfenced) == 0
	case api.RestorePhase_RESTORE_PHASE_CHECKING, api.RestorePhase_RESTORE_PHASE_LIFTING:
		// Any of the partitions may be fenced.
	}
	if !isConfirmed {
		state.Record, state.IsUnknown, state.unfenced = &api.RestoreRecord{}, fencedCount > 0, unfenced
	}
	return state, nil
}
