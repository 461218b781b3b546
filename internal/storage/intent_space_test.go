package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func TestIntentResolutionDoesNotStoreATransactionTwice(t *testing.T) {
	const rowCount, valueBytes = 20, 10_000
	memory, store, p := newTestPartition(1 << 20)
	record := &logpb.TransactionRecord{Id: make([]byte, api.TransactionIDBytes)}
	for index := range byte(rowCount) {
		record.Writes = append(record.Writes, &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: []byte{'k', index}, Value: make([]byte, valueBytes)})
	}
	commitSpilled(p, record)
	require.True(t, p.Intents.HasUnresolved())
	for p.Intents.HasUnresolved() {
		applyCommand(p, &logpb.Command{Body: &logpb.Command_ResolveIntentBytes{ResolveIntentBytes: 2 * valueBytes}})
		store.Flush()
		storedBytes := 0
		for _, span := range ListSpans(p.State.Partition) {
			iterator := memory.NewIterator(span)
			for iterator.Next() {
				storedBytes += len(iterator.Value())
			}
			iterator.Close()
		}
		require.Equal(t, rowCount, storedBytes/valueBytes)
	}
}
