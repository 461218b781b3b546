package datadir

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
)

func createDirectoryWithOrigin(t *testing.T, evidence nodeenv.DiskEvidence) string {
	directory, err := Open(t.TempDir(), "wallet", 7)
	require.NoError(t, err)
	defer directory.Close()
	if readFileIdentity(directory.lock) == (fileIdentity{}) {
		t.Skip("the file system has neither inode generations nor birth times")
	}
	require.NoError(t, os.Mkdir(directory.GetLogPath(), 0o700))
	requireEvidence(t, directory.path, nodeenv.DiskEvidence{})
	require.NoError(t, saveEvidence(directory.path, evidence))
	return directory.path
}

func requireEvidence(t *testing.T, path string, expected nodeenv.DiskEvidence) {
	t.Helper()
	actual, err := loadEvidence(path)
	require.NoError(t, err)
	require.Equal(t, expected.IsCopy || expected.IsConfirmed, actual.CopyID != 0, "CopyID is %d", actual.CopyID)
	expected.CopyID = actual.CopyID
	require.Equal(t, expected, actual)
}

func copyDirectory(t *testing.T, source string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(source)))
	return copied
}

func TestRenamedDirectoryIsNoCopy(t *testing.T) {
	renamed := filepath.Join(t.TempDir(), "renamed")
	require.NoError(t, os.Rename(createDirectoryWithOrigin(t, nodeenv.DiskEvidence{}), renamed))
	require.NoError(t, os.Chmod(filepath.Join(renamed, originFile), 0o600))
	requireEvidence(t, renamed, nodeenv.DiskEvidence{})
}

func TestConfirmationAppliesToOneCopy(t *testing.T) {
	copied := copyDirectory(t, createDirectoryWithOrigin(t, nodeenv.DiskEvidence{HasDroppedTail: true}))
	requireEvidence(t, copied, nodeenv.DiskEvidence{IsCopy: true, HasDroppedTail: true})
	nodeID, err := ConfirmCopy(copied)
	require.NoError(t, err)
	require.EqualValues(t, 7, nodeID)
	requireEvidence(t, copied, nodeenv.DiskEvidence{IsConfirmed: true, HasDroppedTail: true})
	requireEvidence(t, copyDirectory(t, copied), nodeenv.DiskEvidence{IsCopy: true, HasDroppedTail: true})
}

func TestConcurrentUpdateKeepsConfirmation(t *testing.T) {
	copied, confirmed := copyDirectory(t, createDirectoryWithOrigin(t, nodeenv.DiskEvidence{})), make(chan error)
	_, err := updateEvidence(copied, func(*nodeenv.DiskEvidence) {
		go func() {
			_, err := ConfirmCopy(copied)
			confirmed <- err
		}()
		time.Sleep(100 * time.Millisecond)
	})
	require.NoError(t, errors.Join(err, <-confirmed))
	requireEvidence(t, copied, nodeenv.DiskEvidence{IsConfirmed: true})
}

func TestOverwrittenOriginIsCopy(t *testing.T) {
	path := createDirectoryWithOrigin(t, nodeenv.DiskEvidence{})
	earlier, err := os.ReadFile(filepath.Join(path, originFile))
	require.NoError(t, err)
	for _, content := range [][]byte{earlier, earlier[:len(earlier)/2], nil} {
		require.NoError(t, saveEvidence(path, nodeenv.DiskEvidence{}))
		require.NoError(t, os.WriteFile(filepath.Join(path, originFile), content, 0o600))
		requireEvidence(t, path, nodeenv.DiskEvidence{IsCopy: true})
	}
}

func TestMissingAttributeContradictsNothing(t *testing.T) {
	stored := fileIdentity{1, 2, 3}
	for other, expected := range map[fileIdentity]bool{{}: false, {1, 0, 0}: false, {0, 2, 0}: false, {1, 2, 3}: false, {3, 0, 0}: true, {1, 3, 0}: true, {0, 0, 4}: true} {
		require.Equal(t, expected, stored.contradicts(other), "%+v", other)
		require.Equal(t, expected, other.contradicts(stored), "%+v", other)
	}
}

func TestIdentityOnBtrfsContradictsOtherFileSystems(t *testing.T) {
	onBtrfs := fileIdentity{InodeNumber: 3}
	for other, expected := range map[fileIdentity]bool{{}: false, onBtrfs: false, {0, 0, 4}: true, {1, 2, 0}: true, {1, 0, 0}: true, {0, 2, 0}: true} {
		require.Equal(t, expected, onBtrfs.contradicts(other), "%+v", other)
		require.Equal(t, expected, other.contradicts(onBtrfs), "%+v", other)
	}
}

func TestStartDeletesTemporaryFilesOfCrashes(t *testing.T) {
	path := createDirectoryWithOrigin(t, nodeenv.DiskEvidence{})
	temporaryPaths := []string{filepath.Join(path, logDirectory, ".origin.json."+rand.Text()), filepath.Join(path, ".processes.json."+rand.Text())}
	for _, temporaryPath := range temporaryPaths {
		require.NoError(t, os.WriteFile(temporaryPath, nil, 0o600))
	}
	directory, err := Open(path, "wallet", 7)
	require.NoError(t, err)
	defer directory.Close()
	_, err = directory.UpdateEvidence(func(*nodeenv.DiskEvidence) {})
	require.NoError(t, err)
	for _, temporaryPath := range temporaryPaths {
		require.NoFileExists(t, temporaryPath)
	}
}
