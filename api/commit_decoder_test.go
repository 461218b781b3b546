package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func newCommitCommand(writes ...*Mutation) *Command {
	return &Command{Body: &Command_Commit{Commit: &TransactionRecord{Id: []byte("id"), Timestamp: int64(len(writes)), Writes: writes}}}
}

func TestCommitDecoderKeepsNothingOfEarlierCommands(t *testing.T) {
	put := &Mutation{Key: []byte("a"), Value: []byte("1")}
	add := &Mutation{Kind: MutationKind_MUTATION_KIND_ADD, Key: []byte("b"), Delta: -2, Floor: new(int64(0))}
	var decoder CommitDecoder
	for _, expected := range []*Command{
		newCommitCommand(add, put, add),
		newCommitCommand(put),
		newCommitCommand(),
		newCommitCommand(put, &Mutation{Key: []byte("c"), Value: make([]byte, maxReusedEntryBytes)}),
		{Body: &Command_Commit{Commit: &TransactionRecord{Writes: []*Mutation{{}}, Participants: []uint64{1, 2}}}},
		{Body: &Command_Prepare{Prepare: &TransactionRecord{Writes: []*Mutation{add}}}},
		{Body: &Command_AdvanceClock{AdvanceClock: 5}},
		{},
		newCommitCommand(put, add),
	} {
		decoded := decoder.Decode(MustMarshal(expected))
		require.True(t, proto.Equal(expected, decoded), "decoded %v, expected %v", decoded, expected)
	}
}

func TestCommitDecoderDoesNotAllocate(t *testing.T) {
	var decoder CommitDecoder
	encoded := MustMarshal(newCommitCommand(&Mutation{Key: []byte("a"), Value: []byte("1")}, &Mutation{Key: []byte("b")}))
	require.Zero(t, testing.AllocsPerRun(10, func() { decoder.Decode(encoded) }))
}

func TestCommitDecoderPanicsOnTruncatedCommand(t *testing.T) {
	encoded := MustMarshal(newCommitCommand(&Mutation{Key: []byte("a")}))
	require.Panics(t, func() { new(CommitDecoder).Decode(encoded[:len(encoded)-1]) })
}
