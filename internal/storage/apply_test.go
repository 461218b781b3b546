package storage

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func TestHandoffIsValidOnlyIfSealedAndForOneTerm(t *testing.T) {
	_, store, p := newTestPartition(1 << 20)
	logChunk := func(transactions string, isFirst, isSeal bool) {
		chunk := &logpb.HandoffChunk{FormatVersion: HandoffFormatVersion, Contexts: []byte(transactions), First: isFirst, Seal: isSeal}
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}})
	}
	checkAfterRestart := func(expected ...string) {
		t.Helper()
		store.Flush()
		p = store.Load(1, 0)
		if actual := p.Handoff.GetSealedChunks(); !slices.EqualFunc(actual, expected, func(a []byte, b string) bool { return string(a) == b }) {
			t.Fatalf("sealed handoff is %q, expected %q", actual, expected)
		}
	}
	for index := range 3 {
		logChunk("abandoned", index == 0, false)
	}
	checkAfterRestart()
	logChunk("first", true, false)
	logChunk("last", false, true)
	checkAfterRestart("first", "last")
	p.Apply(Entry{Index: p.State.AppliedIndex + 1, Term: 2}, 0)
	checkAfterRestart()
}

func TestExpiryTimestampNeedsBothClocksToAdvance(t *testing.T) {
	const startTime, retention = 1000, 100
	testCases := []struct {
		name                 string
		elapsed, wallElapsed int64
		expected             bool
	}{
		{"both advance", retention, retention, true},
		{"wall clock jumps", retention - 1, 1000 * retention, false},
		{"wall clock stops", 1000 * retention, 0, false},
	}
	for _, testCase := range testCases {
		_, _, p := newTestPartition(1)
		id := api.NewTransactionID(startTime, 1, 1)
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:]}}})
		for _, tick := range []*logpb.RetentionTick{
			{WallTime: startTime + 1, Retention: retention},
			{WallTime: startTime + 1 + testCase.wallElapsed, Retention: retention, Elapsed: testCase.elapsed},
		} {
			applyCommand(p, &logpb.Command{Body: &logpb.Command_RetentionTick{RetentionTick: tick}})
		}
		applyCommand(p, &logpb.Command{Body: &logpb.Command_PurgeOutcomes{PurgeOutcomes: p.State.ExpiryTimestamp}})
		if actual := p.Outcomes.Get(id) == nil; actual != testCase.expected {
			t.Errorf("%s: the outcome is purged: %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestSpillDoesNotRetainItsEntry(t *testing.T) {
	_, _, p := newTestPartition(1 << 20)
	id := api.NewTransactionID(1, 1, p.id)
	for _, key := range []string{"b", "a", "c"} {
		record := &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{{Key: []byte(key), Value: make([]byte, 1000)}}}
		encoded := api.MustMarshal(&logpb.Command{Body: &logpb.Command_Spill{Spill: record}})
		entryPointer := weak.Make(&encoded[0])
		applyCommand(p, api.MustUnmarshalShared(encoded, &logpb.Command{}))
		if runtime.GC(); entryPointer.Value() != nil {
			t.Errorf("the entry that spilled key %q is still reachable", key)
		}
	}
	if owner := p.Intents.GetOwner(id[:]); string(owner.FirstKey) != "a" || string(owner.LastKey) != "c" {
		t.Errorf("the owner has keys %q to %q, expected a to c", owner.FirstKey, owner.LastKey)
	}
}
