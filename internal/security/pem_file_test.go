package security

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func rewriteFile(t *testing.T, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(content), 0o600))
}

func TestAuthorityWithDamagedContentIsRefused(t *testing.T) {
	for name, damageLines := range map[string]func([][]byte){
		"lost line":         func(lines [][]byte) { lines[3] = nil },
		"changed signature": func(lines [][]byte) { slices.Reverse(lines[len(lines)-4][56:64]) },
	} {
		directory := t.TempDir()
		require.NoError(t, CreateCertificate(createAuthority(t), RoleAdmin, nil, Options{Directory: directory}))
		added, err := os.ReadFile(filepath.Join(createAuthority(t), authorityFile))
		require.NoError(t, err)
		lines := bytes.SplitAfter(added, []byte("\n"))
		damageLines(lines)
		rewriteFile(t, filepath.Join(directory, authorityFile), func(content []byte) []byte { return append(content, bytes.Join(lines, nil)...) })
		_, err = LoadConfig(directory)
		require.ErrorContains(t, err, "ca.crt: PEM block 2 of 2 is damaged", name)
	}
}

func TestPEMFilesOfWindowsEditorsWork(t *testing.T) {
	addMark := func(content []byte) []byte { return append([]byte("\ufeff"), content...) }
	for name, convert := range map[string]func([]byte) []byte{
		"BOM":                addMark,
		"BOM and CRLF":       func(content []byte) []byte { return addMark(bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))) },
		"concatenated files": func(content []byte) []byte { return bytes.Repeat(addMark(content), 2) },
		"UTF-16": func(content []byte) []byte {
			converted, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(content)
			require.NoError(t, err)
			return converted
		},
	} {
		authority, directory := createAuthority(t), t.TempDir()
		for _, file := range []string{authorityFile, authorityKeyFile} {
			rewriteFile(t, filepath.Join(authority, file), convert)
		}
		require.NoError(t, CreateCertificate(authority, RoleNode, []string{"db1.test"}, Options{Directory: directory}), name)
		for _, file := range []string{authorityFile, certificateFile, keyFile} {
			rewriteFile(t, filepath.Join(directory, file), convert)
		}
		_, err := LoadNodeCredentials(directory, "db1.test")
		require.NoError(t, err, name)
	}
}
