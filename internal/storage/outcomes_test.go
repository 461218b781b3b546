package storage

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const (
	testStartTime = int64(1e18)
	// silentID is the partition for which a purge keeps outcomes.
	silentID = 3
)

// readCountingEngine counts the reads.
type readCountingEngine struct {
	engine.Engine
	readCount int
}

func (e *readCountingEngine) Get(key []byte) ([]byte, bool) {
	e.readCount++
	return e.Engine.Get(key)
}

func (e *readCountingEngine) NewIterator(span engine.Span) engine.Iterator {
	e.readCount++
	return e.Engine.NewIterator(span)
}

// storeUnderOwnKeys flushes p as a build of format version 1 or 2 does.
func storeUnderOwnKeys(p *Partition) {
	o := &p.Outcomes
	o.updateOutcomeFilter()
	for _, outcome := range o.buffer.unsaved {
		o.store.set(o.makeKey(kindOutcome, outcome.id[:]), api.MustMarshal(decodeOutcomeBody(outcome.id, o.buffer.getBody(outcome))))
	}
	o.buffer = outcomeBuffer{}
	p.store.Flush()
}

// applyOutcome prepares id first if it commits.
func applyOutcome(p *Partition, id api.TransactionID, outcome *api.Outcome) {
	if outcome.IsCommitted() {
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Prepare{Prepare: &logpb.TransactionRecord{Id: id[:]}}})
	}
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Finish{Finish: &api.Finish{TransactionId: id[:], Outcome: outcome}}})
}

func commitAt(p *Partition, id api.TransactionID, wallTime int64) {
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:], Timestamp: wallTime}}})
}

func applyPurge(p *Partition, endTime int64, isSilent bool) {
	planner := p.Outcomes.NewPurgePlanner(endTime, true)
	for isDone := false; !isDone; {
		var changes *logpb.KeptOutcomes
		changes, isDone = planner.PlanPage(3, math.MaxInt, func(partitionID uint64, _ int64) bool { return isSilent && partitionID == silentID })
		applyCommand(p, &logpb.Command{Body: &logpb.Command_KeptOutcomes{KeptOutcomes: changes}})
	}
	applyCommand(p, &logpb.Command{Body: &logpb.Command_PurgeOutcomes{PurgeOutcomes: endTime}})
}

// measureOutcomes returns the number and the size of the keys that hold outcomes, with their values.
func measureOutcomes(reader engine.Reader) (keyCount, byteCount int) {
	iterator := reader.NewIterator(MakeRecordSpan(1))
	defer iterator.Close()
	for iterator.Next() {
		if IsOutcomeKey(iterator.Key()) {
			keyCount, byteCount = keyCount+1, byteCount+len(iterator.Key())+len(iterator.Value())
		}
	}
	return keyCount, byteCount
}

func drawOutcome(t *rapid.T) *api.Outcome {
	participants := rapid.SliceOfN(rapid.SampledFrom([]uint64{1, 2, silentID, math.MaxUint64}), 0, 70).Draw(t, "participants")
	return rapid.SampledFrom([]*api.Outcome{
		{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: rapid.Int64Range(0, 2*testStartTime).Draw(t, "timestamp"), Participants: participants},
		{State: api.TransactionState_TRANSACTION_STATE_ABORTED, Cause: api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, Key: make([]byte, rapid.IntRange(0, maxBlockBytes).Draw(t, "key"))},
		api.NewLostOutcome(participants),
	}).Draw(t, "outcome")
}

func TestOutcomesSurviveFlushesRestartsUpgradesAndPurges(t *testing.T) {
	startTimes := rapid.OneOf(rapid.Int64Range(testStartTime, testStartTime+3*blockWindowMask), rapid.SampledFrom([]int64{0, testStartTime | blockWindowMask, math.MaxInt64}))
	rapid.Check(t, func(t *rapid.T) {
		memory, _, p := newTestPartition(1 << 20)
		var ids []api.TransactionID
		expected := make(map[api.TransactionID]*api.Outcome)
		addOutcomes := func(t *rapid.T) {
			for range rapid.IntRange(1, 10).Draw(t, "count") {
				id := api.NewTransactionID(startTimes.Draw(t, "start time"), uint64(len(ids)), rapid.Uint64Range(1, silentID).Draw(t, "home"))
				id = rapid.SampledFrom([]api.OwnerTag{0, api.NewOwnerTag("wallet")}).Draw(t, "owner").Mark(id)
				if ids = append(ids, id); id.StartTime() >= p.State.PurgedBefore && rapid.IntRange(0, 4).Draw(t, "has outcome") > 0 {
					expected[id] = drawOutcome(t)
					applyOutcome(p, id, expected[id])
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": addOutcomes,
			"restart": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "is format version 2") {
					storeUnderOwnKeys(p)
				}
				p.store.Flush()
				p = NewStore(memory, rapid.SampledFrom([]int{0, 200, 1 << 20}).Draw(t, "buffer")).Load(1, 0)
			},
			"purge": func(t *rapid.T) {
				endTime, isSilent := max(p.State.PurgedBefore, rapid.Int64Range(testStartTime, testStartTime+2*blockWindowMask).Draw(t, "end time")), rapid.Bool().Draw(t, "is silent")
				applyPurge(p, endTime, isSilent)
				for id, outcome := range expected {
					isNamed := id.HomePartitionID() == silentID || id.HomePartitionID() == 1 && slices.Contains(outcome.Participants, silentID)
					if isKept := isSilent && isNamed && outcome.IsCommitted(); id.StartTime() < endTime && !isKept {
						delete(expected, id)
					}
				}
			},
			"": func(t *rapid.T) {
				for _, id := range ids {
					if actual := p.Outcomes.Get(id); !proto.Equal(actual, expected[id]) {
						t.Fatalf("transaction %s has outcome {%v}, expected {%v}", id, actual, expected[id])
					}
				}
			},
		})
	})
}

// commitPayments commits count transactions at 10,000 a second, and returns the wall time after them.
func commitPayments(p *Partition, count int) (wallTime int64) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range count {
		wallTime = testStartTime + int64(index)*int64(100*time.Microsecond)
		commitAt(p, api.NewTransactionID(wallTime-random.Int64N(int64(10*time.Millisecond)), random.Uint64(), 1), wallTime)
	}
	p.store.Flush()
	return wallTime
}

func TestOutcomesTakeFewBytesAndExpireWhole(t *testing.T) {
	const count = 10_000
	memory, _, _ := newTestPartition(0)
	p := NewStore(memory, 64<<10).Load(1, 0)
	wallTime := commitPayments(p, count)
	keyCount, byteCount := measureOutcomes(memory)
	require.Less(t, keyCount, count/100)
	require.Less(t, byteCount, 18*count)
	applyPurge(p, wallTime, false)
	keyCount, _ = measureOutcomes(memory)
	require.Zero(t, keyCount)
}

func TestNewTransactionsSeldomReadTheEngine(t *testing.T) {
	const count = 1000
	memory, _, _ := newTestPartition(0)
	counting := &readCountingEngine{Engine: memory}
	p := NewStore(counting, 256<<10).Load(1, 0)
	futureID := api.NewTransactionID(testStartTime+int64(time.Hour), 1, 1)
	commitAt(p, futureID, testStartTime)
	wallTime := commitPayments(p, 10_000)
	requireFewReads := func(startTime int64) {
		counting.readCount = 0
		for random := range uint64(count) {
			require.Nil(t, p.Outcomes.Get(api.NewTransactionID(startTime, random, 1)))
		}
		require.Less(t, counting.readCount, count/100)
		require.NotNil(t, p.Outcomes.Get(futureID))
	}
	// About 1,000 outcomes have overtaken these transactions.
	requireFewReads(wallTime - int64(100*time.Millisecond))
	p = NewStore(counting, 256<<10).Load(1, 0)
	requireFewReads(wallTime + 1)
}

func TestIncompleteTransactionsAreListedOnceFromAllKindsOfKey(t *testing.T) {
	memory, _, p := newTestPartition(1 << 10)
	var expected, actual [][]byte
	for index := range int64(3 * incompletePageCount) {
		if index == incompletePageCount {
			p.store.Flush()
			p = NewStore(memory, 1<<10).Load(1, 0)
		}
		id := api.NewTransactionID(testStartTime+index%1000*int64(time.Millisecond), uint64(index), 1)
		applyOutcome(p, id, &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: testStartTime, Participants: []uint64{1, silentID}})
		expected = append(expected, id[:])
	}
	applyPurge(p, testStartTime+int64(300*time.Millisecond), true)
	for request := (&api.ListIncomplete{}); actual == nil || len(request.Cursor) > 0; {
		page := p.ListIncomplete(request, func(partitionID uint64) bool { return partitionID == silentID }, slices.Values([]*logpb.Command{}))
		for _, transaction := range page.Transactions {
			actual = append(actual, transaction.Id)
		}
		request.Cursor = page.Cursor
	}
	slices.SortFunc(expected, bytes.Compare)
	slices.SortFunc(actual, bytes.Compare)
	require.Equal(t, expected, actual)
}
