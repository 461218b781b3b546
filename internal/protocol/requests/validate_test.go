package requests

import (
	"github.com/handoffdb/handoffdb/api"

	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func addUnknownField[T proto.Message](message T) T {
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), []byte("x")))
	return message
}

func TestValidate(t *testing.T) {
	partition := &api.Descriptor{Id: 1, Start: []byte("b"), End: []byte("m"), RangeGeneration: 2}
	id, key := api.NewTransactionID(1, 1, 1), []byte("c")
	header := &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: 1}
	write := func(header *api.TransactionHeader, mutations ...*api.Mutation) *api.Request {
		return &api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: header, Mutations: mutations}}}
	}
	commit := func(participants ...uint64) *api.Request {
		return &api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: header, Participants: participants}}}
	}
	finish := func(outcome *api.Outcome) *api.Request {
		return &api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: id[:], Outcome: outcome}}}
	}
	scan := func(start, end string) *api.Request {
		return &api.Request{Body: &api.Request_Read{Read: &api.Read{Range: &api.RangeRead{Start: []byte(start), End: []byte(end)}}}}
	}
	const aborted = api.TransactionState_TRANSACTION_STATE_ABORTED
	testCases := []struct {
		request *api.Request
		// expected is a part of the error, or empty for a valid request.
		expected string
	}{
		{&api.Request{}, "no known body"},
		{write(header, &api.Mutation{Key: key, Value: make([]byte, api.MaxValueBytes)}), ""},
		{write(nil), "transaction ID has 0 bytes"},
		{write(&api.TransactionHeader{Id: id[:], Sequence: 1}), "timeout is 0"},
		{write(&api.TransactionHeader{Id: id[:], TimeoutMs: 1}, &api.Mutation{Key: key}), "sequence is 0"},
		{write(header, &api.Mutation{}), "key has 0 bytes"},
		{write(header, &api.Mutation{Key: []byte("m")}), "outside partition"},
		{write(header, &api.Mutation{Key: key, Value: make([]byte, api.MaxValueBytes+1)}), "value has"},
		{write(header, &api.Mutation{Key: key, Kind: api.MutationKind_MUTATION_KIND_ADD}), "not allowed"},
		{write(header, addUnknownField(&api.Mutation{Key: key})), "unknown fields"},
		{write(header, slices.Repeat([]*api.Mutation{{Key: key}}, 1<<17+1)...), "operations"},
		{commit(2, 1), ""},
		{commit(2), "omit"},
		{commit(1, 2, 1), "duplicate"},
		{commit(1, 0), "partition 0"},
		{&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: header, ReadOnly: true, Mutations: []*api.Mutation{{Key: key}}}}}, "read-only"},
		{finish(&api.Outcome{State: aborted, Key: key}), ""},
		{&api.Request{Body: &api.Request_Release{Release: &api.Release{TransactionIds: [][]byte{id[:]}, FencedIds: [][]byte{id[:]}}}}, ""},
		{&api.Request{Body: &api.Request_Release{Release: &api.Release{FencedIds: [][]byte{id[1:]}}}}, "ID has"},
		{&api.Request{Body: &api.Request_Release{Release: &api.Release{TransactionIds: make([][]byte, api.MaxReleaseIDs+1)}}}, "release has"},
		{finish(nil), "expected committed or aborted"},
		{finish(&api.Outcome{State: aborted, Key: make([]byte, api.MaxKeyBytes+1)}), "key has"},
		{finish(&api.Outcome{State: aborted, Participants: make([]uint64, api.MaxParticipants+1)}), "participants"},
		{finish(addUnknownField(&api.Outcome{State: aborted})), "unknown fields"},
		{scan("b", "m"), ""},
		{scan("d", "c"), "after end"},
		{scan("c", ""), "outside partition"},
		{&api.Request{Body: &api.Request_Read{Read: &api.Read{Timestamp: -1}}}, "timestamp"},
		{&api.Request{Body: &api.Request_Pin{Pin: &api.Pin{TimeoutMs: 1}}}, "snapshot ID"},
		{&api.Request{Body: &api.Request_Pin{Pin: addUnknownField(&api.Pin{SnapshotId: 1, TimeoutMs: 1})}}, "unknown fields"},
		{&api.Request{Body: &api.Request_Split{Split: &api.Split{Key: key, ChildId: api.MetadataPartitionID}}}, "reserved"},
	}
	for index, testCase := range testCases {
		testCase.request.RangeGeneration = 2
		err := Validate(testCase.request, partition)
		if (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("case %d: error is %v, expected %q", index, err, testCase.expected)
		}
	}
	outdated := scan("c", "")
	outdated.RangeGeneration = 1
	if err := Validate(outdated, partition); err != nil {
		t.Errorf("a range that was routed before a split has error %v, expected none", err)
	}
}
