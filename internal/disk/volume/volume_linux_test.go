package volume

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// scriptedVolume reports statistics, and its syncs return results in order.
type scriptedVolume struct {
	vfs.FS
	statistics syscall.Statfs_t
	directory  *scriptedFile
	openErr    error
}

func (v scriptedVolume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return computeUsage(&v.statistics), nil
}
func (v scriptedVolume) OpenDir(string) (vfs.File, error) { return v.directory, v.openErr }

type scriptedFile struct {
	vfs.File
	results []error
}

func (f *scriptedFile) Close() error    { return nil }
func (f *scriptedFile) SyncData() error { return f.Sync() }

func (f *scriptedFile) Sync() (err error) {
	err, f.results = f.results[0], f.results[1:]
	return err
}

func TestCheckFreeBytes(t *testing.T) {
	testCases := []struct {
		name         string
		statistics   syscall.Statfs_t
		isOutOfSpace bool
	}{
		{"free blocks and inodes", syscall.Statfs_t{Blocks: 100, Bavail: 50, Files: 10, Ffree: 1}, false},
		{"few blocks", syscall.Statfs_t{Blocks: 100, Bavail: 1, Files: 10, Ffree: 5}, true},
		{"no inodes", syscall.Statfs_t{Blocks: 100, Bavail: 50, Files: 10}, true},
		{"dynamic inodes", syscall.Statfs_t{Blocks: 100, Bavail: 50}, false},
		{"unlimited inodes", syscall.Statfs_t{Blocks: 100, Bavail: 50, Files: 1 << 63, Ffree: 1 << 62}, false},
		{"unreported capacity", syscall.Statfs_t{}, false},
	}
	for _, testCase := range testCases {
		testCase.statistics.Frsize = 1 << 20
		err := CheckFreeBytes(scriptedVolume{statistics: testCase.statistics}, "", 8<<20)
		require.Equal(t, testCase.isOutOfSpace, IsOutOfSpace(err), testCase.name)
	}
}

func TestOnlyInterruptedSyncIsRepeated(t *testing.T) {
	file := uninterruptedFile{&scriptedFile{results: []error{syscall.EINTR, syscall.EINTR, nil, syscall.EIO, nil}}}
	require.NoError(t, file.SyncData())
	require.ErrorIs(t, file.SyncData(), syscall.EIO)
}

func TestSyncDirectoryIgnoresOnlyMissingSupport(t *testing.T) {
	fileSystem := scriptedVolume{FS: vfs.Default, directory: &scriptedFile{results: []error{syscall.EINVAL, syscall.ENOTSUP, syscall.EIO}}}
	require.NoError(t, SyncDirectory(fileSystem, "data"))
	require.NoError(t, SyncDirectory(fileSystem, "data"))
	require.ErrorIs(t, SyncParent(fileSystem, "data"), syscall.EIO)
	fileSystem.openErr = syscall.EACCES
	require.ErrorIs(t, SyncDirectory(fileSystem, "data"), fs.ErrPermission)
	require.NoError(t, SyncParent(fileSystem, "data"))
}
