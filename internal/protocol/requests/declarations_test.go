package requests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

func TestEveryTypeIsDeclared(t *testing.T) {
	fields := (&api.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range fields.Len() {
		field, request := fields.Get(index), &api.Request{}
		request.ProtoReflect().Mutable(field)
		declared := Describe(request)
		require.NotEqual(t, HandlerNone, declared.Handler, "Describe declares no Handler for %s", field.Name())
		require.NotZero(t, declared.Access, "Describe declares no Access for %s", field.Name())
		require.NotNil(t, declared.classify, "Describe declares no scheduling class for %s", field.Name())
	}
}

func TestUndeclaredTypeIsAdministrativeAndInvalid(t *testing.T) {
	require.Equal(t, AccessAdminister, Describe(&api.Request{}).Access)
	require.ErrorContains(t, Validate(&api.Request{}, &api.Descriptor{}), "no known body")
}

func newPaymentCommit(epoch uint64, valueBytes int) *api.Request {
	id := api.NewTransactionID(1, 1, 1)
	return &api.Request{Body: &api.Request_Commit{Commit: &api.Commit{
		Header: &api.TransactionHeader{Id: id[:], TimeoutMs: 1, Epoch: epoch}, Participants: []uint64{1, 2},
		Mutations: []*api.Mutation{{Key: []byte("a"), Value: make([]byte, valueBytes)}},
	}}}
}

func TestClassOfCommitDependsOnLocksAndSize(t *testing.T) {
	require.Equal(t, eventloop.ClassNew, Classify(newPaymentCommit(0, 1)))
	require.Equal(t, eventloop.ClassBulk, Classify(newPaymentCommit(0, api.LargeMessageBytes)))
	require.Equal(t, eventloop.ClassStarted, Classify(newPaymentCommit(7, api.LargeMessageBytes)))
}

func TestDispatchOfCommitDoesNotAllocate(t *testing.T) {
	request, partition := newPaymentCommit(7, 1), &api.Descriptor{Id: 1}
	require.NoError(t, Validate(request, partition))
	require.Zero(t, testing.AllocsPerRun(100, func() {
		Classify(request)
		_ = Validate(request, partition)
	}))
}

func BenchmarkDescribe(b *testing.B) {
	request := newPaymentCommit(7, 1)
	for b.Loop() {
		Describe(request)
	}
}
