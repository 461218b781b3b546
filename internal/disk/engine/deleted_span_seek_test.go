package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestIteratorSeeksPastDeletedSpanOfMemtable(t *testing.T) {
	const batchRowCount = 200
	target := openTestPebbleWith(t, PebbleOptions{fileSystem: vfs.NewMem(), MemtableBytes: 16 << 20})
	defer closeTestPebble(t, target)
	for batchIndex := range mergedRunCount + 2 {
		rows := model{}
		for index := range batchRowCount {
			rows[fmt.Sprintf("b%03d/%d", index, batchIndex)] = "deleted"
		}
		commitRows(target, rows)
	}
	commitRows(target, model{"c": "kept"})
	batch := target.NewBatch()
	batch.DeleteRange(Span{Start: []byte("b"), End: []byte("c")})
	batch.Set([]byte("b100/3"), []byte("rewritten"))
	batch.Commit()

	iterator := target.NewIterator(Span{Start: []byte("a"), End: []byte("d")})
	require.True(t, iterator.Next())
	require.Equal(t, "b100/3", string(iterator.Key()))
	for _, cursor := range iterator.(*pebbleIterator).buffered.cursors {
		require.Less(t, cursor.readCount, batchRowCount/10, "records of one run that were skipped singly")
	}
	require.True(t, iterator.Next())
	require.Equal(t, "c", string(iterator.Key()))
	iterator.Close()
}
