package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// maxSlowReadCount is how many reads of a millisecond one turn may make.
const maxSlowReadCount = 100

// newSlowRowFixture has rowCount rows with the value 1. Each read of its engine takes a millisecond.
func newSlowRowFixture(t *testing.T, rowCount int) *fixture {
	f := newLargeRowFixture(t, 0)
	for index := range rowCount {
		f.requireState(f.begin().commit(newPut(formatRowKey(index), "1")), committed)
	}
	f.Store.Flush()
	f.Store.SetClock(func() time.Duration { return time.Duration(f.engine.getCount) * time.Millisecond })
	return f
}

func (f *fixture) requireBoundedReadCount(run func()) {
	f.Helper()
	startCount := f.engine.getCount
	if run(); f.engine.getCount-startCount > maxSlowReadCount {
		f.Fatalf("one turn has %d slow reads, expected at most %d", f.engine.getCount-startCount, maxSlowReadCount)
	}
}

func TestSlowReadsEndPage(t *testing.T) {
	const rowCount = 500
	f, read := newSlowRowFixture(t, rowCount), &api.Read{}
	for index := range rowCount {
		read.Keys = append(read.Keys, []byte(formatRowKey(index)))
	}
	f.requireBoundedReadCount(func() { f.requireResult(f.send(&api.Request{Body: &api.Request_Read{Read: read}}), "1") })
}

func TestSlowReadsEndStepOfConditions(t *testing.T) {
	const rowCount = 500
	f := newSlowRowFixture(t, rowCount)
	commit := &api.Commit{Header: f.begin().header, Participants: []uint64{1}, Mutations: []*api.Mutation{newPut("a", "1")}}
	for index := range rowCount {
		commit.Conditions = append(commit.Conditions, &api.Condition{Kind: api.ConditionKind_CONDITION_KIND_PRESENT, Key: []byte(formatRowKey(index))})
	}
	var call *servicetest.Call
	f.requireBoundedReadCount(func() { call = f.submit(&api.Request{Body: &api.Request_Commit{Commit: commit}}) })
	for range rowCount {
		f.Now++
		f.requireBoundedReadCount(func() { f.resources.Loop.RunTurn() })
		f.RunPending()
	}
	f.requireState(call, committed)
}
