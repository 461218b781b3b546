package bench

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestReceiptLargerThanOneValueIsStored(t *testing.T) {
	h, err := Open(t.Context(), Options{Temporary: localcluster.Options{Binary: testbinary.GetPath(t), NodeCount: 1}, Progress: io.Discard})
	require.NoError(t, err)
	defer h.Close()
	receipts := []workload.Receipt{{IssuedCount: 1}, {IssuedCount: 2}}
	for sequence := range uint64(api.MaxValueBytes / 4) {
		receipts[0].Rejected = append(receipts[0].Rejected, sequence)
	}
	for index := range receipts {
		require.NoError(t, h.storeStreamRecord(t.Context(), "name", uint64(index), streamRecord{}))
		require.NoError(t, h.storeStreamRecord(t.Context(), "name", uint64(index), streamRecord{&receipts[index]}))
	}
	actual, err := h.waitForReceipts(t.Context(), "name")
	require.NoError(t, err)
	require.Equal(t, receipts, actual)
}
