package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

func TestTableFailsBeforeItUsesReserve(t *testing.T) {
	table, err := NewTable(t.TempDir())
	require.NoError(t, err)
	defer table.Close()
	spareBytes, change := int64(1<<30), &changes.Change{Key: []byte("photo"), Value: make([]byte, batchBytes)}
	table.GetSpareBytes = func() (int64, error) { return spareBytes, nil }
	require.NoError(t, table.AddChange(change))
	spareBytes = memtableBytes
	require.ErrorContains(t, table.AddChange(change), "reserve")
}
