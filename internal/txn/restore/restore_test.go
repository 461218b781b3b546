package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// fixture is a Service whose restore lock run 2 has taken.
type fixture struct {
	*servicetest.Replica
	restore    *Service
	hasAborted bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: servicetest.NewReplica(t)}
	f.restore = NewService(f.NewLeadership(), f, func([]*api.Mutation) *api.Response { return nil })
	require.Nil(t, f.sendStep(&api.Restore{Generation: 2, Step: &api.Restore_Fence{Fence: &api.RestoreFence{}}}))
	return f
}

func (f *fixture) AbortOpen()      { f.hasAborted = true }
func (f *fixture) DiscardForeign() {}

func (f *fixture) sendStep(step *api.Restore) *api.Error {
	return f.Send(f.restore.HandleCall, &api.Request{Body: &api.Request_Restore{Restore: step}}).Response.Error
}

func (f *fixture) writeRow(generation uint64) *api.Error {
	return f.sendStep(&api.Restore{Generation: generation, Step: &api.Restore_Writes{Writes: &api.RestoreWrites{Writes: []*api.RestoreWrite{{Key: []byte("a")}}}}})
}

func TestLockExcludesApplicationsUntilItsRelease(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.hasAborted)
	require.True(t, f.restore.RejectIfLocked(&servicetest.Call{}))
	require.Nil(t, f.sendStep(&api.Restore{Generation: 2, Step: &api.Restore_Lift{Lift: &api.RestoreFence{}}}))
	require.False(t, f.restore.RejectIfLocked(&servicetest.Call{}))
	require.Equal(t, api.ErrorCode_ERROR_CODE_REFUSED, f.writeRow(2).GetCode())
}

func TestOnlyOwnerOfLockWrites(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, api.ErrorCode_ERROR_CODE_REFUSED, f.writeRow(1).GetCode())
	require.Equal(t, api.ErrorCode_ERROR_CODE_REFUSED, f.writeRow(3).GetCode())
	require.Nil(t, f.writeRow(2))
	require.True(t, f.Partition.Rows.Get(storage.View{}, []byte("a")).Found)
}

func TestWritesWaitForPreparedTransactions(t *testing.T) {
	f := newFixture(t)
	id := api.NewTransactionID(1, 1, 1)
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: &logpb.TransactionRecord{Id: id[:]}}})
	require.Equal(t, api.ErrorCode_ERROR_CODE_OVERLOADED, f.writeRow(2).GetCode())
}

func TestReadWithoutLockWaitsForPreparedDelete(t *testing.T) {
	id := api.NewTransactionID(1, 1, 1)
	newRecord := func(kind api.MutationKind, key string) *logpb.TransactionRecord {
		return &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{{Kind: kind, Key: []byte(key)}}}
	}
	for name, test := range map[string]struct {
		spill, prepare *logpb.TransactionRecord
		isShed         bool
	}{
		"delete":              {nil, newRecord(api.MutationKind_MUTATION_KIND_DELETE, "a"), true},
		"spilled delete":      {newRecord(api.MutationKind_MUTATION_KIND_DELETE, "a"), &logpb.TransactionRecord{Id: id[:]}, true},
		"delete of other key": {nil, newRecord(api.MutationKind_MUTATION_KIND_DELETE, "b"), false},
		"put":                 {nil, newRecord(api.MutationKind_MUTATION_KIND_PUT, "a"), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.Nil(t, f.writeRow(2))
			require.Nil(t, f.sendStep(&api.Restore{Generation: 2, Step: &api.Restore_Lift{Lift: &api.RestoreFence{}}}))
			if test.spill != nil {
				f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Spill{Spill: test.spill}})
			}
			f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: test.prepare}})
			err := f.sendStep(&api.Restore{Step: &api.Restore_Read{Read: &api.RestoreRead{}}})
			if test.isShed {
				require.Equal(t, api.ErrorCode_ERROR_CODE_OVERLOADED, err.GetCode())
			} else {
				require.Nil(t, err)
			}
		})
	}
}
