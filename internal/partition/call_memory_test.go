package partition

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestUnansweredRequestCountsItsDecodedOperations(t *testing.T) {
	const operationCount = 100_000
	commit := &api.Commit{Mutations: slices.Repeat([]*api.Mutation{{Key: []byte("a")}}, operationCount)}
	actual := estimateRequestMemory(&api.Request{Body: &api.Request_Commit{Commit: commit}})
	require.GreaterOrEqual(t, actual, operationCount*int(unsafe.Sizeof(api.Mutation{})))
}
