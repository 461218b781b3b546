package requests

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport/wirescan"
)

func newSmallCommit() *api.Request {
	put := &api.Mutation{Key: []byte("key"), Value: []byte("value")}
	return &api.Request{Id: 1, Body: &api.Request_Commit{Commit: &api.Commit{
		Header: &api.TransactionHeader{Id: []byte("id")}, Participants: []uint64{1, 2},
		Mutations: []*api.Mutation{put, put, put}, Conditions: []*api.Condition{{Key: []byte("absent")}},
	}}}
}

func FuzzDecodeEqualsGeneratedDecoder(f *testing.F) {
	header := &api.TransactionHeader{Id: []byte("id")}
	var seeds [][]byte
	for _, request := range []*api.Request{
		newSmallCommit(),
		{Body: &api.Request_Commit{Commit: &api.Commit{}}},
		{Body: &api.Request_Commit{Commit: &api.Commit{Header: header}}},
		{Body: &api.Request_Statement{Statement: &api.Statement{}}},
		{Body: &api.Request_Statement{Statement: &api.Statement{Header: header}}},
		{Body: &api.Request_Statement{Statement: &api.Statement{Header: header, Keys: []*api.KeyRead{{Key: []byte("a")}, {}, {ForUpdate: true}}}}},
		{Body: &api.Request_Finish{Finish: &api.Finish{}}},
		{Body: &api.Request_Finish{Finish: &api.Finish{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONFLICT)}}},
		{Body: &api.Request_Finish{Finish: &api.Finish{Outcome: &api.Outcome{State: 1, Participants: []uint64{1, 2, 3}}}}},
		{Body: &api.Request_Locate{Locate: &api.Locate{}}},
	} {
		seeds = append(seeds, api.MustMarshal(request))
	}
	// A concatenation merges equal bodies, and replaces different ones.
	for _, first := range seeds {
		for _, second := range append(seeds, nil) {
			f.Add(slices.Concat(first, second))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := &api.Request{}
		if _, err := wirescan.MeasureOverhead(encoded, (*api.Request)(nil).ProtoReflect().Descriptor()); err != nil {
			return
		}
		expectedErr, input := expected.UnmarshalVT(encoded), bytes.Clone(encoded)
		decoded, err := Decode(input)
		clear(input)
		require.Equal(t, expectedErr, err)
		// Unlike proto.Equal, this tells a nil field from an empty one.
		require.True(t, reflect.DeepEqual(expected, decoded), "decoded %v, expected %v", decoded, expected)
	})
}

// visitBytesFields calls visit for each bytes field of message and of its nested messages, which it creates.
func visitBytesFields(message protoreflect.Message, visit func(get func() []byte, set func([]byte))) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.ContainingOneof() != nil && field.Name() != "commit" || field.Kind() != protoreflect.BytesKind && field.Message() == nil {
			continue
		}
		get, set := func() protoreflect.Value { return message.Get(field) }, func(value protoreflect.Value) { message.Set(field, value) }
		if field.IsList() {
			list := message.Mutable(field).List()
			if list.Len() == 0 {
				list.Append(list.NewElement())
			}
			get, set = func() protoreflect.Value { return list.Get(0) }, func(value protoreflect.Value) { list.Set(0, value) }
		} else if field.Message() != nil {
			message.Mutable(field)
		}
		if field.Message() != nil {
			visitBytesFields(get().Message(), visit)
		} else {
			visit(func() []byte { return get().Bytes() }, func(value []byte) { set(protoreflect.ValueOfBytes(value)) })
		}
	}
}

func TestAppendToDecodedFieldChangesNoOther(t *testing.T) {
	full := &api.Request{}
	visitBytesFields(full.ProtoReflect(), func(_ func() []byte, set func([]byte)) { set([]byte("content")) })
	// These fields make Decode copy each of the others.
	shared := proto.CloneOf(full)
	shared.PinRange, shared.GetCommit().Header.PermissionBoundaries = nil, nil
	for _, request := range []*api.Request{full, shared} {
		decoded, err := Decode(api.MustMarshal(request))
		require.NoError(t, err)
		visitBytesFields(decoded.ProtoReflect(), func(get func() []byte, _ func([]byte)) {
			value := get()
			clear(value[len(value):cap(value)])
			require.Less(t, cap(value), 2*len("content"), "capacity of a field")
		})
		decoded.PinRange, decoded.GetCommit().Header.PermissionBoundaries = nil, nil
		require.True(t, proto.Equal(shared, decoded), "decoded %v, expected %v", decoded, shared)
	}
}

func TestCommitIsDecodedWithTwoAllocations(t *testing.T) {
	encoded := api.MustMarshal(newSmallCommit())
	require.EqualValues(t, 2, testing.AllocsPerRun(10, func() { _, _ = Decode(encoded) }))
}
