package archive

import (
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestBaseWithoutReferencesKeepsEarlierGenerationsAfterLoss(t *testing.T) {
	a, directory, base := createGenerations(t)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, formatNumber(base.GenerationId), referenceDirectory)))
	paths, err := filepath.Glob(filepath.Join(directory, getBaseDirectory(base.GenerationId, 1), "*"))
	require.NoError(t, err)
	require.NoError(t, a.writeMessage(t.Context(), NewPieceName(base.GenerationId, 1, base.Timestamp), &api.BaseCopy{}))
	require.NoError(t, os.Remove(paths[0]))
	require.ErrorIs(t, a.DeleteGenerationsBefore(t.Context(), base), ErrLostObject)

	// A node has no key for an encrypted archive.
	a.recipients = []age.Recipient{}
	require.ErrorIs(t, a.DeleteGenerationsBefore(t.Context(), base), ErrUnknownPieces)
	require.DirExists(t, filepath.Join(directory, formatNumber(10)))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, getLogDirectory(base.GenerationId, 0))))
	require.ErrorIs(t, a.CheckBase(t.Context(), base, 0), ErrLostObject)
}
