package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

const (
	// uploadDirectory holds incomplete objects. Only Initialize creates it, so that an upload fails
	// while the file system is not mounted, instead of filling the mount point.
	uploadDirectory = ".uploads"
	// abandonedUploadAge is the time without a write after which an upload's process counts as dead.
	abandonedUploadAge = 24 * time.Hour
)

type directoryStore string

func (d directoryStore) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directoryStore) Initialize(ctx context.Context) error {
	return interruptible.Run(ctx, string(d), func() error {
		if err := os.MkdirAll(d.getPath(uploadDirectory), 0o700); err != nil {
			return err
		}
		return volume.SyncParent(volume.FileSystem, string(d))
	})
}

func (d directoryStore) DeleteAbandonedUploads(ctx context.Context) error {
	return interruptible.Run(ctx, string(d), d.deleteOldUploads)
}

// deleteOldUploads takes the time from the directory, which each upload modifies, and not from this node's clock.
func (d directoryStore) deleteOldUploads() error {
	directory, err := os.Stat(d.getPath(uploadDirectory))
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(d.getPath(uploadDirectory))
	for _, entry := range entries {
		if info, statErr := entry.Info(); statErr == nil && directory.ModTime().Sub(info.ModTime()) > abandonedUploadAge {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.getPath(uploadDirectory), entry.Name())))
		}
	}
	return err
}

func (d directoryStore) StartUpload(ctx context.Context, _ string) (Upload, error) {
	file, err := interruptible.Call(ctx, string(d), func() (*os.File, error) { return os.CreateTemp(d.getPath(uploadDirectory), "") }, discardUpload)
	return directoryUpload{interruptible.NewFile(ctx, file), ctx, file, d}, err
}

func (d directoryStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	file, err := interruptible.OpenFile(ctx, d.getPath(name), os.O_RDONLY, 0)
	return interruptible.NewFile(ctx, file), err
}

func (d directoryStore) List(ctx context.Context, directory, _ string) (names []string, err error) {
	entries, err := interruptible.Call(ctx, string(d), func() ([]os.DirEntry, error) { return os.ReadDir(d.getPath(directory)) }, nil)
	activity.RecordStep(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return name == uploadDirectory || name == volume.RecoveryDirectoryName || strings.HasPrefix(name, markerPrefix)
	}), err
}

func (d directoryStore) DeleteTree(ctx context.Context, directory string) error {
	return interruptible.Run(ctx, string(d), func() error {
		err := filepath.WalkDir(d.getPath(directory), func(path string, entry fs.DirEntry, err error) error {
			// RemoveAll reports the failures, but no progress.
			if activity.RecordStep(ctx); err == nil && !entry.IsDir() {
				_ = os.Remove(path)
			}
			return context.Cause(ctx)
		})
		if err != nil {
			return err
		}
		return os.RemoveAll(d.getPath(directory))
	})
}

type directoryUpload struct {
	io.Writer
	ctx   context.Context
	file  *os.File
	store directoryStore
}

func (u directoryUpload) Commit(ctx context.Context, name string) error {
	return interruptible.Run(ctx, string(u.store), func() error { return u.renameDurably(name) })
}

// renameDurably syncs all directories above the object, since another process may have just created one.
func (u directoryUpload) renameDurably(name string) error {
	if err := errors.Join(u.file.Sync(), u.file.Close()); err != nil {
		return err
	}
	// A write to an open file also succeeds after its directory is gone.
	if _, err := os.Stat(u.file.Name()); err != nil {
		return err
	}
	path := u.store.getPath(name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	err := os.Rename(u.file.Name(), path)
	for err == nil && name != "." {
		name = filepath.Dir(name)
		err = volume.SyncDirectory(volume.FileSystem, u.store.getPath(name))
	}
	return err
}

func (u directoryUpload) Close() {
	_ = interruptible.Run(u.ctx, string(u.store), func() error {
		discardUpload(u.file)
		return nil
	})
}

func discardUpload(file *os.File) {
	// Both fail after a commit.
	_, _ = file.Close(), os.Remove(file.Name())
}
