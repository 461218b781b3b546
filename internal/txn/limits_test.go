package txn

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// largeInteger is a value of almost api.MaxValueBytes that Add can change.
var largeInteger = "1" + strings.Repeat(" ", api.MaxValueBytes-32)

// maxTurnBytes is what a callback may read, with room for the row that ends a step.
const maxTurnBytes = 8 << 20

func formatRowKey(index int) string { return fmt.Sprintf("row%04d", index) }

// newLargeRowFixture has the thresholds of production, and rowCount rows of largeInteger.
func newLargeRowFixture(t *testing.T, rowCount int) *fixture {
	f := newFixture(t)
	settings := &f.resources.Settings
	settings.SpillBytes, settings.EscalationBytes, settings.BulkBytes, settings.CleanupCount = 256<<10, 1<<20, 256<<10, 1024
	for index := range rowCount {
		f.requireState(f.begin().commit(newPut(formatRowKey(index), largeInteger)), committed)
	}
	return f
}

func listRowMutations(kind api.MutationKind, rowCount int) (mutations []*api.Mutation) {
	for index := range rowCount {
		mutations = append(mutations, &api.Mutation{Kind: kind, Key: []byte(formatRowKey(index))})
	}
	return mutations
}

// requireBoundedReads fails if run reads more than maxTurnBytes.
func (f *fixture) requireBoundedReads(run func()) {
	f.Helper()
	startBytes := f.engine.readBytes
	if run(); f.engine.readBytes-startBytes > maxTurnBytes {
		f.Fatalf("one callback read %d bytes, expected at most %d", f.engine.readBytes-startBytes, maxTurnBytes)
	}
}

// runBoundedCallbacks is runPending with a limit on each callback.
func (f *fixture) runBoundedCallbacks() {
	f.Helper()
	for len(f.Pending) > 0 {
		callback := f.Pending[0]
		f.Pending = f.Pending[1:]
		f.requireBoundedReads(callback)
	}
}

func (f *fixture) submitBounded(submit func() *servicetest.Call) (call *servicetest.Call) {
	f.Helper()
	f.requireBoundedReads(func() { call = submit() })
	f.runBoundedCallbacks()
	return call
}

func TestDeletesOfLargeRowsUnderSnapshotAreAppliedInSteps(t *testing.T) {
	const rowCount = 24
	deletes := listRowMutations(api.MutationKind_MUTATION_KIND_DELETE, rowCount)
	testCases := map[string]func(f *fixture){
		"pin before the commit": func(f *fixture) {
			f.send(newPin(1))
			f.requireState(f.submitBounded(func() *servicetest.Call { return f.begin().submitCommit([]uint64{1}, deletes...) }), committed)
		},
		"unapplied pin": func(f *fixture) {
			f.submit(newPin(1))
			f.requireState(f.submitBounded(func() *servicetest.Call { return f.begin().submitCommit([]uint64{1}, deletes...) }), committed)
		},
		"pin and failover between prepare and outcome": func(f *fixture) {
			txn := f.begin()
			timestamp := txn.prepare(deletes...)
			f.send(newPin(1))
			f.startTerm()
			outcome := &api.Outcome{State: committed, Timestamp: timestamp + 1, Participants: []uint64{1, 2}}
			f.submit(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: txn.header.Id, Outcome: outcome}}})
			f.runBoundedCallbacks()
		},
	}
	for name, deleteRows := range testCases {
		t.Run(name, func(t *testing.T) {
			f := newLargeRowFixture(t, rowCount)
			deleteRows(f)
			for index := range rowCount {
				f.requireValue(formatRowKey(index), "")
				f.requireResult(f.send(newRead(formatRowKey(index), 1, f.Partition.History.GetPin(1).Timestamp)), largeInteger)
			}
			// The second pin makes the trim read the records.
			f.send(newPin(2))
			f.submit(&api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: 1}}})
			if f.runBoundedCallbacks(); len(f.Partition.State.Owners)+len(f.Partition.State.UndoCursor) > 0 {
				t.Errorf("state is {%v}, expected the cleanup to be complete", f.Partition.State)
			}
		})
	}
}

func TestIntentResolutionStaysBoundedBehindUnappliedCommitOfItsKeys(t *testing.T) {
	const rowCount = 24
	f := newLargeRowFixture(t, rowCount)
	f.send(newPin(1))
	id := api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 1)
	writes := append(listRowMutations(api.MutationKind_MUTATION_KIND_DELETE, rowCount), newPut("a", largeInteger))
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Spill{Spill: &logpb.TransactionRecord{Id: id[:], Writes: writes}}})
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:]}}})
	f.manager.Tick()
	call := f.begin().submitCommit([]uint64{1}, newPut("a", "2"))
	f.runBoundedCallbacks()
	f.requireState(call, committed)
	f.requireValue("a", "2")
}

func TestCommitThatOverwritesUnresolvedIntentsIsAppliedInSteps(t *testing.T) {
	const rowCount = 24
	f := newLargeRowFixture(t, 0)
	id := api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 1)
	for index := range rowCount {
		f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Spill{Spill: &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{newPut(formatRowKey(index), largeInteger)}}}})
	}
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:]}}})
	mutations := append(listRowMutations(api.MutationKind_MUTATION_KIND_DELETE, rowCount), newAdd("sum", 5))
	f.requireState(f.submitBounded(func() *servicetest.Call { return f.begin().submitCommit([]uint64{1}, mutations...) }), committed)
	if rows, _ := f.Partition.Rows.Scan(storage.View{}, &api.RangeRead{}, nil); len(rows) != 1 || string(rows[0].Value) != "5" {
		t.Errorf("the partition has %d rows, expected only the sum 5", len(rows))
	}
}

func TestCommitThatOverwritesItsOwnSpilledRowsIsAppliedInSteps(t *testing.T) {
	const rowCount = 24
	f := newLargeRowFixture(t, 0)
	txn := f.begin()
	for index := range rowCount {
		txn.putRow(formatRowKey(index), largeInteger)
	}
	deletes := listRowMutations(api.MutationKind_MUTATION_KIND_DELETE, rowCount)
	f.requireState(f.submitBounded(func() *servicetest.Call { return txn.submitCommit([]uint64{1}, deletes...) }), committed)
	f.requireValue(formatRowKey(0), "")
}

func TestCreditsCountTowardAddedBytes(t *testing.T) {
	const limitCount = 16
	f := newLargeRowFixture(t, 2*limitCount)
	increments := listRowMutations(api.MutationKind_MUTATION_KIND_ADD, 2*limitCount)
	f.requireState(f.begin().commit(increments[:limitCount]...), committed)
	f.requireAbort(f.begin().commit(increments[:limitCount+1]...), api.AbortCause_ABORT_CAUSE_INVALID_ADD)
	f.requireAbort(f.begin().commit(increments...), api.AbortCause_ABORT_CAUSE_INVALID_ADD)
}

func TestConditionsAreCheckedInStepsAndReadEachKeyOnce(t *testing.T) {
	const rowCount, conditionCount, maxReadBytes = 24, 2000, 32 << 20
	for lastKey, expected := range map[string]api.TransactionState{formatRowKey(0): committed, "zero": aborted} {
		f := newLargeRowFixture(t, rowCount)
		commit := &api.Commit{Header: f.begin().header, Participants: []uint64{1}, Mutations: []*api.Mutation{newAdd("sum", 1)}}
		for index := range conditionCount {
			commit.Conditions = append(commit.Conditions, &api.Condition{Kind: api.ConditionKind_CONDITION_KIND_PRESENT, Key: []byte(formatRowKey(index % rowCount))})
		}
		commit.Conditions[conditionCount-1].Key = []byte(lastKey)
		startBytes := f.engine.readBytes
		// Each turn follows a resend, which must not discard the progress.
		var call *servicetest.Call
		for !isCallComplete(call) {
			call = f.submitBounded(func() *servicetest.Call { return f.submit(&api.Request{Body: &api.Request_Commit{Commit: commit}}) })
			f.Now++
			f.requireBoundedReads(func() { f.resources.Loop.RunTurn() })
			if f.runBoundedCallbacks(); f.engine.readBytes-startBytes > maxReadBytes {
				t.Fatalf("the commit has read %d bytes, expected at most %d", f.engine.readBytes-startBytes, maxReadBytes)
			}
		}
		f.requireState(call, expected)
	}
}

func isCallComplete(c *servicetest.Call) bool { return c != nil && c.Response != nil }

func listLongKeyReads(firstIndex, count int, forUpdate bool) (reads []*api.KeyRead) {
	for index := range count {
		reads = append(reads, &api.KeyRead{Key: fmt.Appendf(nil, "%04000d", firstIndex+index), ForUpdate: forUpdate})
	}
	return reads
}

// The fixture fails on an entry that exceeds a peer message.
func TestUpgradedLocksAreEscalated(t *testing.T) {
	const keyCount = 9000
	f := newLargeRowFixture(t, 0)
	txn := f.begin()
	for index := range keyCount {
		for _, forUpdate := range []bool{false, true} {
			f.requireResult(txn.execute(&api.Statement{Keys: listLongKeyReads(index, 1, forUpdate)}), "")
		}
	}
	f.switchLeader()
	txn.prepare(newPut("a", "1"))
}

// requireLimitAbort checks that call has aborted for lack of capacity, with the limit named.
func (f *fixture) requireLimitAbort(call *servicetest.Call, limit string) {
	f.Helper()
	f.requireAbort(call, api.AbortCause_ABORT_CAUSE_OVERLOADED)
	if actual := call.Response.Outcome.GetLimitDescription(); !strings.Contains(actual, limit) {
		f.Fatalf("the limit's description is %q, expected it to contain %q", actual, limit)
	}
}

func TestLocksOfAbandonedRequestsAreLimited(t *testing.T) {
	const requestCount, keyCount = 12, 900
	f := newLargeRowFixture(t, 0)
	// Only a transaction that is older than the holder keeps the locks of a waiting request.
	txn := f.begin()
	f.begin().putRow("held", "1")
	var call *servicetest.Call
	for index := range requestCount {
		statement := &api.Statement{}
		for _, read := range listLongKeyReads(index*keyCount, keyCount, true) {
			statement.Mutations = append(statement.Mutations, &api.Mutation{Key: read.Key})
		}
		statement.Mutations = append(statement.Mutations, newPut("held", "2"))
		call = txn.execute(statement)
	}
	f.switchLeader()
	f.requireLimitAbort(call, "16 MiB")
}

func TestAdmittedTransactionsCannotOutgrowMemoryLimit(t *testing.T) {
	const transactionCount, bufferBytes = 32, 4 << 20
	f := newLargeRowFixture(t, 0)
	f.resources.Settings.BufferBytes = bufferBytes
	var transactions []*testTransaction
	for range transactionCount {
		transactions = append(transactions, f.begin())
		transactions[len(transactions)-1].readKey("a")
	}
	var last *servicetest.Call
	for _, txn := range transactions[1:] {
		last = txn.execute(&api.Statement{Keys: listLongKeyReads(0, 200, false)})
	}
	f.requireLimitAbort(last, fmt.Sprint(bufferBytes, " bytes"))
	if f.resources.GetMemoryBytes() > 3*bufferBytes/2 {
		t.Errorf("contexts have %d bytes, expected at most %d", f.resources.GetMemoryBytes(), 3*bufferBytes/2)
	}
	f.requireState(transactions[0].commit(newPut("b", "1")), committed)
}

func TestIntentOwnersAreLimited(t *testing.T) {
	const limitCount = 1024
	f := newFixture(t)
	for index := range limitCount {
		f.requireResult(f.begin().execute(&api.Statement{Mutations: []*api.Mutation{newPut(formatRowKey(index), largeValue)}, Keys: []*api.KeyRead{{Key: []byte("a")}}}), "")
	}
	f.requireLimitAbort(f.begin().putRow("b", largeValue), "1024 large transactions")
	f.requireState(f.begin().commit(newPut("b", "1")), committed)
}

// listInterleavedWrites returns writes whose range covers all row keys.
func listInterleavedWrites(index int) []*api.Mutation {
	return []*api.Mutation{newPut(fmt.Sprint("a", index), largeValue), newPut(fmt.Sprint("z", index), "")}
}

func TestLocksAreAcquiredInStepsBesideManyLargeTransactions(t *testing.T) {
	const ownerCount, keyCount, maxGetCount = 32, 1000, 10_000
	f := newFixture(t)
	for index := range ownerCount {
		f.begin().execute(&api.Statement{Mutations: listInterleavedWrites(index)})
	}
	f.engine.getCount = 0
	call := f.begin().commit(listRowMutations(api.MutationKind_MUTATION_KIND_DELETE, keyCount)...)
	if f.engine.getCount > maxGetCount {
		t.Fatalf("one turn has %d point reads, expected at most %d", f.engine.getCount, maxGetCount)
	}
	f.advanceTime(time.Second)
	f.requireState(call, committed)
}

func TestManyAddsWaitForIntentBacklog(t *testing.T) {
	const ownerCount, addCount, maxGetCount = 64, 4096, 100_000
	f := newFixture(t)
	for index := range ownerCount {
		id := api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 1)
		f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Spill{Spill: &logpb.TransactionRecord{Id: id[:], Writes: listInterleavedWrites(index)}}})
		f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:]}}})
	}
	call := f.begin().commit(listRowMutations(api.MutationKind_MUTATION_KIND_ADD, addCount)...)
	f.advanceTime(time.Second)
	if f.waitForResponse(call); f.engine.getCount > maxGetCount {
		t.Errorf("the commit has %d point reads, expected at most %d", f.engine.getCount, maxGetCount)
	}
	f.requireState(call, committed)
}

// meteredEngine counts its point reads, and the bytes of all values that are read from it.
type meteredEngine struct {
	engine.Engine
	readBytes, getCount int
}

type meteredIterator struct {
	engine.Iterator
	engine *meteredEngine
}

func (e *meteredEngine) Get(key []byte) ([]byte, bool) {
	value, found := e.Engine.Get(key)
	e.readBytes += len(value)
	e.getCount++
	return value, found
}

func (e *meteredEngine) NewIterator(span engine.Span) engine.Iterator {
	return meteredIterator{e.Engine.NewIterator(span), e}
}

func (i meteredIterator) Value() []byte {
	i.engine.readBytes += len(i.Iterator.Value())
	return i.Iterator.Value()
}
