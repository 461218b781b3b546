package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckOfEarlierGenerationsFindsLostObjects(t *testing.T) {
	for lostPattern, expectedErr := range map[string]error{
		"base/1/*": ErrLostObject, "log/1/*": ErrLostObject, "log/0/*20": ErrLostObject, "generation": ErrDamaged,
		// A deletion, or the operator, has removed the base copy.
		"manifests": nil, "digests": nil,
	} {
		a, directory, _ := createGenerations(t)
		paths, err := filepath.Glob(filepath.Join(directory, formatNumber(10), lostPattern))
		require.NoError(t, err)
		for _, path := range paths[:min(len(paths), 1)] {
			require.NoError(t, os.RemoveAll(path))
		}
		plan, err := a.PlanRestore(t.Context(), 0)
		require.NoError(t, err)
		require.ErrorIs(t, a.CheckGenerationsBefore(t.Context(), plan.Generation), expectedErr, "without %q", lostPattern)
	}
}
