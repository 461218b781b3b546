package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

// source is a full backup, or an archive at one timestamp.
type source interface {
	getManifest() *Manifest
	executeStep(ctx context.Context, phaseName string, step *api.RestoreStep) (Summary, error)
}

// Summary describes what a command has written or read.
type Summary struct {
	// That of an archive has only the first key of each piece as its files.
	*Manifest
	RowCount, ByteCount int64
	// An archive can restore the period from FirstTimestamp to LastTimestamp from this base copy. Both are 0 for a full backup.
	FirstTimestamp, LastTimestamp int64
}

func (m *Manifest) summarize() Summary {
	summary := Summary{Manifest: m}
	for _, file := range m.Files {
		summary.RowCount, summary.ByteCount = summary.RowCount+file.RowCount, summary.ByteCount+file.Bytes
	}
	return summary
}

func openSource(ctx context.Context, connections Connections, options Options) (source, error) {
	_, err := interruptible.Call(ctx, options.Directory, func() (os.FileInfo, error) { return os.Stat(filepath.Join(options.Directory, archive.LabelName)) }, nil)
	if err == nil || objectstore.IsURL(options.Directory) {
		return openArchiveSource(ctx, connections, options)
	}
	m, err := interruptible.Call(ctx, options.Directory, func() (*Manifest, error) { return readManifest(options.Directory) }, nil)
	if err == nil && (options.Timestamp != 0 || options.KeyPath != "") {
		err = fmt.Errorf("%s is a full backup, which has one instant and no encryption; --as-of and --key-file need an archive", options.Directory)
	}
	return &directorySource{connections, options, m}, err
}

// directorySource is a full backup, which this process reads.
type directorySource struct {
	Connections
	Options
	manifest *Manifest
}

func (s *directorySource) getManifest() *Manifest { return s.manifest }

func (s *directorySource) executeStep(ctx context.Context, phaseName string, step *api.RestoreStep) (Summary, error) {
	m, executor := s.manifest, newStepExecutor(s.Connections, step, s.Progress.addReadBackBytes)
	err := s.processFiles(ctx, phaseName, len(m.Files), s.Parallelism, func(ctx context.Context, index int) error {
		return executor.executeRange(ctx, rowRange{m.Files[index].StartKey, m.getEndKey(index), m.Files[index], func(ctx context.Context, visit func(client.Row) error) error {
			return readRows(ctx, getDataPath(s.Directory, index), m.Files[index], s.Progress, visit)
		}})
	})
	if step.RangeCopy != nil {
		return Summary{Manifest: m, RowCount: executor.rowCount.Load(), ByteCount: executor.rowBytes.Load()}, err
	}
	return m.summarize(), err
}

// Verify reads a whole backup, or what a restore of an archive would read. Without a timestamp, it also lists the
// objects of the earlier generations.
func Verify(ctx context.Context, options Options) (Summary, error) {
	opened, err := openSource(ctx, Connections{}, options)
	if err != nil {
		return Summary{}, err
	}
	summary, err := opened.executeStep(ctx, "verifying", &api.RestoreStep{Parallelism: uint32(options.Parallelism)})
	if source, isArchive := opened.(*archiveSource); isArchive && err == nil && options.Timestamp == 0 {
		err = source.checkEarlierGenerations(ctx)
	}
	return summary, err
}

// ListSplitKeys returns the keys at which a restore splits the cluster. It reads no rows.
func ListSplitKeys(ctx context.Context, options Options) ([]string, error) {
	opened, err := openSource(ctx, Connections{}, options)
	if err != nil {
		return nil, err
	}
	return opened.getManifest().listSplitKeys(), nil
}

func (m *Manifest) listSplitKeys() (keys []string) {
	for _, file := range m.Files[1:] {
		keys = append(keys, string(file.StartKey))
	}
	return keys
}
