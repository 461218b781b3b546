package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestUnreferencedPieceHidesNoLostPiece(t *testing.T) {
	a, directory, base := createGenerations(t)
	paths, err := filepath.Glob(filepath.Join(directory, getBaseDirectory(base.GenerationId, 1), "*"))
	require.NoError(t, err)
	require.NoError(t, a.writeMessage(t.Context(), NewPieceName(base.GenerationId, 1, base.Timestamp), &api.BaseCopy{}))
	description := &api.ArchiveGeneration{Id: base.GenerationId, StartTimestamp: base.StartTimestamp}
	progress := &api.ShardProgress{Timestamp: base.Timestamp, BaseTimestamp: base.Timestamp, CopiedPieceCount: 2}
	shards := []*api.ShardProgress{progress, progress}
	require.NoError(t, a.CheckProgress(t.Context(), description, shards))

	require.NoError(t, os.Remove(paths[0]))
	require.ErrorIs(t, a.CheckProgress(t.Context(), description, shards), ErrLostObject)
	require.ErrorIs(t, a.DeleteGenerationsBefore(t.Context(), base), ErrLostObject)
	require.DirExists(t, filepath.Join(directory, formatNumber(10)))
}

func TestBaseWithoutReferencesIsIntact(t *testing.T) {
	a, directory, base := createGenerations(t)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, formatNumber(base.GenerationId), referenceDirectory)))
	require.NoError(t, a.CheckBase(t.Context(), base, 0))
}
