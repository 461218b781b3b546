package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputPathIsResolvedBelowLinkedWorkingDirectory(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "releases", "v2"), 0o700))
	require.NoError(t, os.Symlink("releases/v2", filepath.Join(root, "current")))
	appended, err := os.Create(filepath.Join(root, "all.jsonl"))
	require.NoError(t, err)
	defer appended.Close()
	_, err = appended.WriteString("earlier ")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(fmt.Sprint("/dev/fd/", appended.Fd()), filepath.Join(root, "releases", "descriptor")))
	require.NoError(t, os.Symlink("absent.jsonl", filepath.Join(root, "releases", "dangling")))
	t.Chdir(filepath.Join(root, "current"))
	for _, testCase := range []struct{ path, writtenPath, expected string }{
		{"../descriptor", "all.jsonl", "earlier rows"},
		{"../dangling", "releases/absent.jsonl", "rows"},
		{root + "/current/../new.jsonl", "releases/new.jsonl", "rows"},
	} {
		require.NoError(t, writeOutput(t.Context(), testCase.path, func(file *os.File) error {
			_, err := file.WriteString("rows")
			return err
		}))
		actual, err := os.ReadFile(filepath.Join(root, testCase.writtenPath))
		require.NoError(t, err)
		require.Equal(t, testCase.expected, string(actual), testCase.path)
	}
}
