package storage

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestRetainedRowsMatchAppliedRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memory := engine.NewMemory()
		Initialize(memory, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 1, Voters: []uint64{1}}}})
		p := NewStore(memory, rapid.IntRange(0, 100).Draw(t, "bufferLimit")).Load(1, 0)
		keys, expected := [][]byte{[]byte("a"), []byte("b"), []byte("c")}, map[string]int64{}
		var loaders []*RowLoader
		var pending []func()
		addJob := func(run, done func()) { pending = append(pending, run, done) }
		write := func(t *rapid.T) {
			mutation := &api.Mutation{Key: rapid.SampledFrom(keys).Draw(t, "key")}
			switch key := string(mutation.Key); rapid.IntRange(0, 2).Draw(t, "kind") {
			case 0:
				mutation.Value, expected[key] = []byte("7"), 7
			case 1:
				mutation.Kind, mutation.Delta = api.MutationKind_MUTATION_KIND_ADD, 1
				expected[key]++
			default:
				mutation.Kind = api.MutationKind_MUTATION_KIND_DELETE
				delete(expected, key)
			}
			id := api.NewTransactionID(1, p.State.AppliedIndex, p.id)
			applyCommand(p, &logpb.Command{Body: &logpb.Command_Prepare{Prepare: &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{mutation}}}})
			outcome := &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: p.State.Clock}
			applyCommand(p, &logpb.Command{Body: &logpb.Command_Finish{Finish: &api.Finish{TransactionId: id[:], Outcome: outcome}}})
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write,
			"load for a request": func(t *rapid.T) {
				loader := p.Rows.NewRowLoader(keys, rapid.IntRange(0, 4).Draw(t, "maxBytes"))
				loader.LoadStep(rapid.IntRange(0, 1).Draw(t, "stepBytes"))
				loader.LoadInBackground(1, addJob, func() {})
				loaders = append(loaders, loader)
			},
			"load for an entry": func(*rapid.T) {
				p.Rows.NewEntryLoader(keys, p.State.AppliedIndex+1, p.State.AppliedIndex+1).LoadInBackground(1, addJob, func() {})
			},
			"continue a job": func(*rapid.T) {
				if len(pending) > 0 {
					pending[0]()
					pending = slices.Delete(pending, 0, 1)
				}
			},
			"release": func(*rapid.T) {
				if len(loaders) > 0 {
					loaders[0].Release()
					loaders = loaders[1:]
				}
			},
			"": func(t *rapid.T) {
				for _, key := range keys {
					number, found := expected[string(key)]
					if actual := p.Rows.Get(View{}, key); actual.Found != found || found && string(actual.Value) != fmt.Sprint(number) {
						t.Fatalf("key %q has {%v}, expected %d and found = %t", key, actual, number, found)
					}
				}
			},
		})
		for _, loader := range loaders {
			loader.Release()
		}
		write(t)
		for _, callback := range pending {
			callback()
		}
		if retained := p.Rows.retained; len(retained.rowsByKey)+len(retained.entries) > 0 || retained.byteCount != 0 {
			t.Fatalf("the partition retains %+v, expected nothing", retained)
		}
	})
}
