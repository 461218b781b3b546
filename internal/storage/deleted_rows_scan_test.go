package storage

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func TestPageEndsAmongManyTombstones(t *testing.T) {
	const deletedCount = 3 * maxSkippedRecordCount
	for _, isFlushed := range []bool{false, true} {
		database, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Close()) })
		_, store, partition := newTestPartition(300)
		store.Flush()
		store.engine = database
		writeKeys := func(write func(batch engine.Batch, key []byte), startIndex, endIndex int) {
			batch := database.NewBatch()
			for index := startIndex; index < endIndex; index++ {
				write(batch, makeRowKey(partition.Rows.table, fmt.Appendf(nil, "%06d", index)))
			}
			batch.Commit()
		}
		writeKeys(func(batch engine.Batch, key []byte) { batch.Set(key, []byte("1")) }, 0, deletedCount+2)
		database.Flush()
		// The snapshot keeps compactions from dropping the tombstones.
		t.Cleanup(database.NewSnapshot().Close)
		if writeKeys(engine.Batch.Delete, 1, deletedCount+1); isFlushed {
			database.Flush()
		}
		for _, isReversed := range []bool{false, true} {
			var keys []string
			bounds, pageCount := &api.RangeRead{Reverse: isReversed}, 0
			for isComplete := false; !isComplete; pageCount++ {
				rows, resumeKey := partition.Rows.Scan(View{}, bounds, nil)
				for _, row := range rows {
					keys = append(keys, string(row.Key))
				}
				if isComplete = len(resumeKey) == 0; isReversed {
					bounds.End = resumeKey
				} else {
					bounds.Start = resumeKey
				}
			}
			require.ElementsMatch(t, []string{"000000", fmt.Sprintf("%06d", deletedCount+1)}, keys)
			require.GreaterOrEqual(t, pageCount, 2, "pages over %d tombstones, with isFlushed %t and isReversed %t", deletedCount, isFlushed, isReversed)
		}
	}
}

func TestIntentResolutionCausesNoRepeatedScan(t *testing.T) {
	_, _, p := newTestPartition(1 << 20)
	id := api.NewTransactionID(1, 1, 1)
	spill := &logpb.TransactionRecord{Id: id[:]}
	for index := range 2 * maxJournalKeyCount {
		spill.Writes = append(spill.Writes, &api.Mutation{Key: fmt.Appendf(nil, "%06d", index), Value: []byte("1")})
	}
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Spill{Spill: spill}})
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:], Timestamp: 1}}})
	page, read := p.Rows.OpenPage(View{}, &api.RangeRead{Limit: 1}, nil)
	read()
	applyCommand(p, &logpb.Command{Body: &logpb.Command_ResolveIntentBytes{ResolveIntentBytes: 1 << 30}})
	require.False(t, p.Intents.HasUnresolved())
	meter := p.Rows.StartMeter()
	rows, _ := page.GetRows()
	require.Len(t, rows, 1)
	require.Zero(t, meter.GetBytes(), "bytes read on the loop")
}
