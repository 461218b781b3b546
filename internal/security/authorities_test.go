package security

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReissueAddsAuthorityOnceAndDamagedAuthorityIsRefused(t *testing.T) {
	first, second, directory := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, CreateAuthority(Options{Directory: first}))
	require.NoError(t, CreateAuthority(Options{Directory: second}))
	for _, authority := range []string{first, second, second, first} {
		require.NoError(t, CreateCertificate(authority, RoleAdmin, nil, Options{Directory: directory, Overwrite: true}))
	}
	path := filepath.Join(directory, authorityFile)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 2, bytes.Count(content, []byte("BEGIN CERTIFICATE")))

	for _, damaged := range [][]byte{content[:len(content)-40], slices.Concat(bytes.TrimSpace(content), content)} {
		require.NoError(t, os.WriteFile(path, damaged, 0o644))
		_, err := LoadConfig(directory)
		require.ErrorContains(t, err, "PEM blocks are readable")
	}
}
