package logpb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	api "github.com/handoffdb/handoffdb/api"
)

func newCommitCommand(writes ...*api.Mutation) *Command {
	return &Command{Body: &Command_Commit{Commit: &TransactionRecord{Id: []byte("id"), Timestamp: int64(len(writes)), Writes: writes}}}
}

func TestCommitDecoderKeepsNothingOfEarlierCommands(t *testing.T) {
	put := &api.Mutation{Key: []byte("a"), Value: []byte("1")}
	add := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: []byte("b"), Delta: -2, Floor: new(int64(0))}
	var decoder CommitDecoder
	for _, expected := range []*Command{
		newCommitCommand(add, put, add),
		newCommitCommand(put),
		newCommitCommand(),
		newCommitCommand(put, &api.Mutation{Key: []byte("c"), Value: make([]byte, maxReusedEntryBytes)}),
		{Body: &Command_Commit{Commit: &TransactionRecord{Writes: []*api.Mutation{{}}, Participants: []uint64{1, 2}}}},
		{Body: &Command_Prepare{Prepare: &TransactionRecord{Writes: []*api.Mutation{add}}}},
		{Body: &Command_AdvanceClock{AdvanceClock: 5}},
		{},
		newCommitCommand(put, add),
	} {
		decoded := decoder.Decode(api.MustMarshal(expected))
		require.True(t, proto.Equal(expected, decoded), "decoded %v, expected %v", decoded, expected)
	}
}

func TestCommitDecoderDoesNotAllocate(t *testing.T) {
	var decoder CommitDecoder
	encoded := api.MustMarshal(newCommitCommand(&api.Mutation{Key: []byte("a"), Value: []byte("1")}, &api.Mutation{Key: []byte("b")}))
	require.Zero(t, testing.AllocsPerRun(10, func() { decoder.Decode(encoded) }))
}

func TestCommitDecoderPanicsOnTruncatedCommand(t *testing.T) {
	encoded := api.MustMarshal(newCommitCommand(&api.Mutation{Key: []byte("a")}))
	require.Panics(t, func() { new(CommitDecoder).Decode(encoded[:len(encoded)-1]) })
}

func newFinishCommand(outcome *api.Outcome) *Command {
	return &Command{Body: &Command_Finish{Finish: &api.Finish{TransactionId: []byte("id"), Outcome: outcome}}}
}

func TestCommitDecoderKeepsNothingOfEarlierOutcomes(t *testing.T) {
	committed := &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: 5, Participants: []uint64{1, 2, 3}}
	var decoder CommitDecoder
	for _, outcome := range []*api.Outcome{committed, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONFLICT), nil, {}, committed} {
		expected := newFinishCommand(outcome)
		decoded := decoder.Decode(api.MustMarshal(expected))
		require.True(t, proto.Equal(expected, decoded), "decoded %v, expected %v", decoded, expected)
	}
	encoded := api.MustMarshal(newFinishCommand(committed))
	require.Zero(t, testing.AllocsPerRun(10, func() { decoder.Decode(encoded) }))
}

func TestRecordOfPrepareOutlastsLaterCommands(t *testing.T) {
	var decoder CommitDecoder
	decodePrepare := func(record *TransactionRecord) *TransactionRecord {
		return decoder.Decode(api.MustMarshal(&Command{Body: &Command_Prepare{Prepare: record}})).GetPrepare()
	}
	expected := &TransactionRecord{Writes: []*api.Mutation{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("c")}}, Participants: []uint64{1, 2}}
	decoded := decodePrepare(expected)
	decodePrepare(&TransactionRecord{Writes: []*api.Mutation{{Key: []byte("d")}}, Participants: []uint64{3}})
	decoder.Decode(api.MustMarshal(newCommitCommand(&api.Mutation{Key: []byte("e")})))
	require.True(t, proto.Equal(expected, decoded), "decoded %v, expected %v", decoded, expected)
}
