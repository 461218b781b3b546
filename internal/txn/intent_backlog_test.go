package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func (f *fixture) addUnresolvedOwner(writes ...*api.Mutation) {
	id := api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 1)
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Spill{Spill: &logpb.TransactionRecord{Id: id[:], Writes: writes}}})
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:]}}})
}

func TestAddsIgnoreIntentBacklogOfOtherKeys(t *testing.T) {
	const ownerCount, addCount = 1000, 2000
	f := newFixture(t)
	for index := range ownerCount {
		f.addUnresolvedOwner(newPut(fmt.Sprint("a", index), "1"))
	}
	f.requireState(f.waitForResponse(f.begin().commit(listRowMutations(api.MutationKind_MUTATION_KIND_ADD, addCount)...)), committed)
}

// starvedBulkReplica never runs bulk work.
type starvedBulkReplica struct{ *fixture }

func (starvedBulkReplica) ScheduleBulk(int, func()) {}

func TestWaitForIntentBacklogEndsAtLockDeadline(t *testing.T) {
	const ownerCount, addCount = 64, 4096
	f := newFixture(t)
	for index := range ownerCount {
		f.addUnresolvedOwner(listInterleavedWrites(index)...)
	}
	// No intent resolution completes.
	f.replica.Replica = starvedBulkReplica{f}
	commit := &api.Commit{Header: f.begin().header, Participants: []uint64{1}, Mutations: listRowMutations(api.MutationKind_MUTATION_KIND_ADD, addCount)}
	call := f.requireWaiting(f.send(&api.Request{TimeoutMs: 1000, Body: &api.Request_Commit{Commit: commit}}))
	f.advanceTime(time.Second)
	f.requireLimitAbort(call, "64 large transactions")
}

func TestIntentResolutionsKeepUpWithConcurrentLargeTransactions(t *testing.T) {
	const workerCount, callbackCount, maxUnresolvedCount = 16, 20_000, 64
	f := newFixture(t)
	transactions, calls, commitCount := make([]*testTransaction, workerCount), make([]*servicetest.Call, workerCount), 0
	for range callbackCount {
		for index, call := range calls {
			if call != nil && call.Response.GetResult() != nil {
				calls[index] = transactions[index].submitCommit([]uint64{1})
				commitCount++
			} else if call == nil || call.IsAnswered {
				transactions[index] = f.begin()
				transactions[index].header.Sequence++
				statement := &api.Statement{Header: transactions[index].header, Mutations: []*api.Mutation{newPut(formatRowKey(index), largeValue)}}
				calls[index] = f.submit(&api.Request{Body: &api.Request_Statement{Statement: statement}})
			}
		}
		callback := f.Pending[0]
		f.Pending = f.Pending[1:]
		if callback(); f.Partition.Intents.CountUnresolvedOwners() > maxUnresolvedCount {
			t.Fatalf("%d transactions have unresolved intents, expected at most %d", f.Partition.Intents.CountUnresolvedOwners(), maxUnresolvedCount)
		}
	}
	if commitCount < callbackCount/10 {
		t.Errorf("%d transactions have committed, expected at least %d", commitCount, callbackCount/10)
	}
}
