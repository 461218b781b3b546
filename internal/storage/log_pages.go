package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
)

// A log page holds applied entries for a replica that catches up. Pages are not
// replicated state, and are not read after a restart.

func makeLogPageKey(partitionID, firstIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(makeIDKey(prefixLogPage, partitionID), firstIndex)
}

// SaveLogPage writes page, and returns its encoded size.
func SaveLogPage(target engine.Engine, page *api.LogRecord) (byteCount int) {
	batch, encoded := target.NewBatch(), api.MustMarshal(page)
	batch.Set(makeLogPageKey(page.PartitionId, page.FirstIndex), encoded)
	batch.Commit()
	return len(encoded)
}

// LoadLogPage returns the page that begins at firstIndex, which must exist.
func LoadLogPage(source engine.Reader, partitionID, firstIndex uint64) *api.LogRecord {
	encoded, found := source.Get(makeLogPageKey(partitionID, firstIndex))
	if !found {
		panic(fmt.Errorf("partition %d has no log page at index %d", partitionID, firstIndex))
	}
	return api.MustUnmarshalShared(encoded, &api.LogRecord{})
}

// DeleteLogPages deletes the pages that begin in [firstIndex, endIndex).
func DeleteLogPages(target engine.Engine, partitionID, firstIndex, endIndex uint64) {
	deleteRange(target, engine.Span{Start: makeLogPageKey(partitionID, firstIndex), End: makeLogPageKey(partitionID, endIndex)})
}

// DeleteAllLogPages deletes the pages of all partitions.
func DeleteAllLogPages(target engine.Engine) {
	span := makePrefixSpan([]byte{prefixLogPage})
	iterator := target.NewIterator(span)
	defer iterator.Close()
	if iterator.Next() {
		deleteRange(target, span)
	}
}

func deleteRange(target engine.Engine, span engine.Span) {
	batch := target.NewBatch()
	batch.DeleteRange(span)
	batch.Commit()
}
