package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemoveTemporariesKeepsBackupOfOperator(t *testing.T) {
	directory := t.TempDir()
	backupPath := filepath.Join(directory, ".identity.json.bak")
	require.NoError(t, os.WriteFile(backupPath, nil, 0o600))
	require.NoError(t, RemoveTemporaries(filepath.Join(directory, "identity.json")))
	require.FileExists(t, backupPath)
}
