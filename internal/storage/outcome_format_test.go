package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// A build that claims format version 2 may read only the outcomes that have their own key.
func TestOutcomeBlocksNeedFormatVersion3(t *testing.T) {
	for version, hasOwnKey := range map[uint32]bool{2: true, 3: false} {
		memory, _, _ := newTestPartition(0)
		p, id := loadAtVersion(memory, 1<<20, version), api.NewTransactionID(testStartTime, 1, 1)
		commitAt(p, id, testStartTime+1)
		p.store.Flush()
		require.Equal(t, hasOwnKey, p.Outcomes.getSingleOutcome(kindOutcome, id) != nil, "format version %d", version)
		require.True(t, p.Outcomes.Get(id).IsCommitted(), "format version %d", version)
	}
}
