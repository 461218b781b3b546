package server

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletedRetainedDirectoryIsNotFatal(t *testing.T) {
	files, err := openRetainedFiles(t.TempDir(), nil)
	require.NoError(t, err)
	files.fatal = func(err error) { t.Errorf("the node exits with %v, expected it to continue", err) }
	require.NoError(t, os.Remove(files.directory))
	require.ErrorIs(t, files.WriteFile(1, []byte("page")), os.ErrNotExist)
}
