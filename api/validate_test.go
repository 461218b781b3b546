package api

import (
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
	partition := &Descriptor{Id: 1, Start: []byte("b"), End: []byte("m"), RangeGeneration: 2}
	id, key := NewTransactionID(1, 1, 1), []byte("c")
	header := &TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: 1}
	write := func(header *TransactionHeader, mutations ...*Mutation) isRequest_Body {
		return &Request_Statement{&Statement{Header: header, Mutations: mutations}}
	}
	commit := func(participants ...uint64) isRequest_Body {
		return &Request_Commit{&Commit{Header: header, Participants: participants}}
	}
	finish := func(outcome *Outcome) isRequest_Body {
		return &Request_Finish{&Finish{TransactionId: id[:], Outcome: outcome}}
	}
	scan := func(start, end string) isRequest_Body {
		return &Request_Read{&Read{Range: &RangeRead{Start: []byte(start), End: []byte(end)}}}
	}
	const aborted = TransactionState_TRANSACTION_STATE_ABORTED
	testCases := []struct {
		body isRequest_Body
		// expected is a part of the error, or empty for a valid request.
		expected string
	}{
		{nil, "no known body"},
		{write(header, &Mutation{Key: key, Value: make([]byte, MaxValueBytes)}), ""},
		{write(nil), "transaction ID has 0 bytes"},
		{write(&TransactionHeader{Id: id[:], Sequence: 1}), "timeout is 0"},
		{write(&TransactionHeader{Id: id[:], TimeoutMs: 1}, &Mutation{Key: key}), "sequence is 0"},
		{write(header, &Mutation{}), "key has 0 bytes"},
		{write(header, &Mutation{Key: []byte("m")}), "outside partition"},
		{write(header, &Mutation{Key: key, Value: make([]byte, MaxValueBytes+1)}), "value has"},
		{write(header, &Mutation{Key: key, Kind: MutationKind_MUTATION_KIND_ADD}), "not allowed"},
		{write(header, addUnknownField(&Mutation{Key: key})), "unknown fields"},
		{write(header, slices.Repeat([]*Mutation{{Key: key}}, 1<<17+1)...), "operations"},
		{commit(2, 1), ""},
		{commit(2), "omit"},
		{commit(1, 2, 1), "duplicate"},
		{commit(1, 0), "partition 0"},
		{&Request_Commit{&Commit{Header: header, ReadOnly: true, Mutations: []*Mutation{{Key: key}}}}, "read-only"},
		{finish(&Outcome{State: aborted, Key: key}), ""},
		{&Request_Release{&Release{TransactionIds: [][]byte{id[:]}, FencedIds: [][]byte{id[:]}}}, ""},
		{&Request_Release{&Release{FencedIds: [][]byte{id[1:]}}}, "ID has"},
		{&Request_Release{&Release{TransactionIds: make([][]byte, MaxReleaseIDs+1)}}, "release has"},
		{finish(nil), "expected committed or aborted"},
		{finish(&Outcome{State: aborted, Key: make([]byte, MaxKeyBytes+1)}), "key has"},
		{finish(&Outcome{State: aborted, Participants: make([]uint64, MaxParticipants+1)}), "participants"},
		{finish(addUnknownField(&Outcome{State: aborted})), "unknown fields"},
		{scan("b", "m"), ""},
		{scan("d", "c"), "after end"},
		{scan("c", ""), "outside partition"},
		{&Request_Read{&Read{Timestamp: -1}}, "timestamp"},
		{&Request_Pin{&Pin{TimeoutMs: 1}}, "snapshot ID"},
		{&Request_Pin{addUnknownField(&Pin{SnapshotId: 1, TimeoutMs: 1})}, "unknown fields"},
		{&Request_Split{&Split{Key: key, ChildId: MetadataPartitionID}}, "reserved"},
	}
	for index, testCase := range testCases {
		err := (&Request{RangeGeneration: 2, Body: testCase.body}).Validate(partition)
		if (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("case %d: error is %v, expected %q", index, err, testCase.expected)
		}
	}
	if err := (&Request{RangeGeneration: 1, Body: scan("c", "")}).Validate(partition); err != nil {
		t.Errorf("a range that was routed before a split has error %v, expected none", err)
	}
}
