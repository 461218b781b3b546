package server

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/disk/logstore"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const testPageBytes = 600 << 10

// manualRuntime runs each background job when the test asks for it.
type manualRuntime struct {
	env.Runtime
	jobs []func()
}

func (r *manualRuntime) Go(job func()) { r.jobs = append(r.jobs, job) }

type retainedFixture struct {
	*testing.T
	files   retainedFiles
	runtime manualRuntime
	store   *logstore.Store
}

// newRetainedFixture has a budget of ten pages and a half.
func newRetainedFixture(t *testing.T) *retainedFixture {
	disk := &diskMonitor{}
	disk.totalBytes.Store(105 * testPageBytes)
	disk.spareBytes.Store(50 * testPageBytes)
	files, err := openRetainedFiles(t.TempDir(), disk)
	require.NoError(t, err)
	f := &retainedFixture{T: t, files: files}
	f.openStore()
	return f
}

func (f *retainedFixture) openStore() (pages map[uint64][]logstore.Page) {
	var err error
	f.store, pages, err = logstore.Open(nodeenv.Environment{Runtime: &f.runtime, Files: f.files, Logger: slog.New(slog.DiscardHandler)}, &metrics.Counters{}, 1<<40)
	require.NoError(f, err)
	return pages
}

// writeFile stores the entry at index for partitions 1 and 2.
func (f *retainedFixture) writeFile(index uint64) []logstore.Page {
	var contents []logstore.Content
	for _, id := range []uint64{1, 2} {
		data := append(make([]byte, testPageBytes), byte(id), byte(index))
		contents = append(contents, logstore.Content{
			Range:   logstore.Range{PartitionID: id, BaseIndex: index - 1, BaseTerm: 3, LastIndex: index, Term: 3},
			Entries: []*logpb.LogEntry{{Term: 3, Data: data}},
		})
	}
	return f.store.Write(contents)
}

func (f *retainedFixture) listFileIDs() (ids []uint64) {
	for ; len(f.runtime.jobs) > 0; f.runtime.jobs = f.runtime.jobs[1:] {
		f.runtime.jobs[0]()
	}
	infos, err := f.files.ListFiles()
	require.NoError(f, err)
	for _, info := range infos {
		ids = append(ids, info.ID)
	}
	return ids
}

func TestRetainedLogSurvivesRestartExceptDamagedFiles(t *testing.T) {
	f := newRetainedFixture(t)
	for index := range uint64(3) {
		f.writeFile(index + 1)
	}
	require.NoError(t, os.Truncate(f.files.getPath(1), 20))
	require.NoError(t, os.Truncate(f.files.getPath(2), 3*testPageBytes/2))
	partialPath := f.files.getPath(4) + partialSuffix
	require.NoError(t, os.WriteFile(partialPath, []byte("interrupted"), 0o600))

	pages := f.openStore()
	require.NoFileExists(t, partialPath)
	require.Equal(t, []uint64{2, 3}, f.listFileIDs())
	require.Equal(t, []byte{1, 2}, f.store.Read(pages[1][0])[0].Data[testPageBytes:])
	require.Nil(t, f.store.Read(pages[2][0]), "a truncated page")
	require.Equal(t, []byte{2, 3}, f.store.Read(pages[2][1])[0].Data[testPageBytes:])

	f.store.Release(pages[1][0])
	require.Equal(t, []uint64{2, 3}, f.listFileIDs(), "partition 2 still has a page in file 2")
	f.store.Release(pages[2][0])
	require.Equal(t, []uint64{3}, f.listFileIDs())
}

func TestRetainedLogShrinksWithFreeSpace(t *testing.T) {
	f := newRetainedFixture(t)
	oldest := f.writeFile(1)
	for index := range uint64(6) {
		f.writeFile(index + 2)
	}
	require.Equal(t, []uint64{3, 4, 5, 6, 7}, f.listFileIDs(), "a tenth of the disk")
	require.True(t, f.store.IsDeleted(oldest[0]))

	f.files.disk.spareBytes.Store(-3 * testPageBytes)
	require.True(t, f.store.EnforceBudget())
	require.Equal(t, []uint64{5, 6, 7}, f.listFileIDs(), "three pages are missing from the free space")

	f.files.disk.spareBytes.Store(-20 * testPageBytes)
	require.Nil(t, f.writeFile(8))
	require.Empty(t, f.listFileIDs())
}
