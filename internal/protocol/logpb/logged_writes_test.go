package logpb

import (
	"maps"
	"testing"

	api "github.com/handoffdb/handoffdb/api"
)

func TestListLoggedWritesCoversCommitsAndPrepares(t *testing.T) {
	record := &TransactionRecord{Id: []byte("id"), Timestamp: 5, Participants: []uint64{1, 2}, Locks: []*Lock{{}}, Writes: []*api.Mutation{
		{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: []byte("a"), Value: []byte("1")},
		{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: []byte("b"), Delta: -3, Floor: new(int64(0))},
		{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: []byte("c")},
	}}
	all := map[string]api.MutationKind{"a": api.MutationKind_MUTATION_KIND_PUT, "b": api.MutationKind_MUTATION_KIND_ADD, "c": api.MutationKind_MUTATION_KIND_DELETE}
	for _, testCase := range []struct {
		command  *Command
		expected map[string]api.MutationKind
	}{
		{&Command{Body: &Command_Commit{Commit: record}}, all},
		{&Command{Body: &Command_Prepare{Prepare: record}}, all},
		{&Command{Body: &Command_Spill{Spill: record}}, nil},
		{&Command{}, nil},
	} {
		actual := map[string]api.MutationKind{}
		for kind, key := range ListLoggedWrites(api.MustMarshal(testCase.command)) {
			actual[string(key)] = kind
		}
		if !maps.Equal(actual, testCase.expected) {
			t.Errorf("ListLoggedWrites(%v) = %v, expected %v", testCase.command, actual, testCase.expected)
		}
	}
}
