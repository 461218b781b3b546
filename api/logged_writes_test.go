package api

import (
	"maps"
	"testing"
)

func TestListLoggedWritesCoversCommitsAndPrepares(t *testing.T) {
	record := &TransactionRecord{Id: []byte("id"), Timestamp: 5, Participants: []uint64{1, 2}, Locks: []*Lock{{}}, Writes: []*Mutation{
		{Kind: MutationKind_MUTATION_KIND_PUT, Key: []byte("a"), Value: []byte("1")},
		{Kind: MutationKind_MUTATION_KIND_ADD, Key: []byte("b"), Delta: -3, Floor: new(int64(0))},
		{Kind: MutationKind_MUTATION_KIND_DELETE, Key: []byte("c")},
	}}
	all := map[string]MutationKind{"a": MutationKind_MUTATION_KIND_PUT, "b": MutationKind_MUTATION_KIND_ADD, "c": MutationKind_MUTATION_KIND_DELETE}
	for _, testCase := range []struct {
		command  *Command
		expected map[string]MutationKind
	}{
		{&Command{Body: &Command_Commit{Commit: record}}, all},
		{&Command{Body: &Command_Prepare{Prepare: record}}, all},
		{&Command{Body: &Command_Spill{Spill: record}}, nil},
		{&Command{}, nil},
	} {
		actual := map[string]MutationKind{}
		for kind, key := range ListLoggedWrites(MustMarshal(testCase.command)) {
			actual[string(key)] = kind
		}
		if !maps.Equal(actual, testCase.expected) {
			t.Errorf("ListLoggedWrites(%v) = %v, expected %v", testCase.command, actual, testCase.expected)
		}
	}
}
