package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// computeDigest applies commits and a purge of half of their outcomes. changedIndex is the commit with another value, if any.
func computeDigest(bufferLimit, stepBytes, changedIndex int) *api.ReplicaDigest {
	const commitCount = 3000
	_, _, p := newTestPartition(bufferLimit)
	for index := range commitCount {
		id := api.NewTransactionID(testStartTime+int64(index)<<12, uint64(index), 1)
		write := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: fmt.Appendf(nil, "%04d", index), Value: fmt.Append(nil, index == changedIndex)}
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{write}}}})
	}
	applyCommand(p, &logpb.Command{Body: &logpb.Command_PurgeOutcomes{PurgeOutcomes: testStartTime + commitCount/2<<12}})
	digester := p.NewDigester()
	defer digester.Close()
	for {
		if _, digest := digester.ReadStep(stepBytes); digest != nil {
			digest.ByteCount = 0
			return digest
		}
	}
}

func TestDigestDependsOnContentButNotOnFlushesOrSteps(t *testing.T) {
	expected := computeDigest(1<<20, 1<<20, -1)
	require.Greater(t, len(expected.Segments), 1)
	for _, bufferLimit := range []int{0, 700} {
		actual := computeDigest(bufferLimit, 1+bufferLimit, -1)
		require.True(t, proto.Equal(expected, actual), "the digest with a buffer of %d bytes is {%v}, expected {%v}", bufferLimit, actual, expected)
	}
	changed := computeDigest(1<<20, 1<<20, 0)
	require.NotEqual(t, expected.Segments[0].Hash, changed.Segments[0].Hash)
	changed.Segments[0] = expected.Segments[0]
	require.True(t, proto.Equal(expected, changed), "a changed row has changed another segment")
}
