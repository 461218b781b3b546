package archiver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// The copier has no cluster and no destination, so any attempt to copy panics.
func TestRetryOfCompleteBaseTaskCopiesNothing(t *testing.T) {
	task := &api.ArchiveBaseTask{
		Generation: &api.ArchiveGeneration{Feed: &api.Feed{}, ShardStarts: [][]byte{nil}},
		Copy:       &api.BaseCopy{Pieces: []*api.BasePiece{{Timestamp: 1}}, IsComplete: true},
	}
	copier := &BaseCopier{CountCommits: func() uint64 { return 0 }}
	require.NotPanics(t, func() { require.NoError(t, copier.ExecuteTask(t.Context(), task, nil)) })
}
