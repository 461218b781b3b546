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

func (d directoryStore) Initialize() error {
	if err := os.MkdirAll(d.getPath(uploadDirectory), 0o700); err != nil {
		return err
	}
	return volume.SyncParent(volume.FileSystem, string(d))
}

// DeleteAbandonedUploads takes the time from the directory, which each upload modifies, and not from this node's clock.
func (d directoryStore) DeleteAbandonedUploads() error {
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

func (d directoryStore) StartUpload(context.Context, string) (Upload, error) {
	file, err := os.CreateTemp(d.getPath(uploadDirectory), "")
	return directoryUpload{file, d}, err
}

func (d directoryStore) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.getPath(name))
}

func (d directoryStore) List(ctx context.Context, directory, _ string) (names []string, err error) {
	entries, err := os.ReadDir(d.getPath(directory))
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

func (d directoryStore) DeleteTree(_ context.Context, directory string) error {
	return os.RemoveAll(d.getPath(directory))
}

type directoryUpload struct {
	*os.File
	store directoryStore
}

// Commit syncs all directories above the object, since another process may have just created one.
func (u directoryUpload) Commit(_ context.Context, name string) error {
	if err := errors.Join(u.Sync(), u.File.Close()); err != nil {
		return err
	}
	// A write to an open file also succeeds after its directory is gone.
	if _, err := os.Stat(u.Name()); err != nil {
		return err
	}
	path := u.store.getPath(name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	err := os.Rename(u.Name(), path)
	for err == nil && name != "." {
		name = filepath.Dir(name)
		err = volume.SyncDirectory(volume.FileSystem, u.store.getPath(name))
	}
	return err
}

func (u directoryUpload) Close() {
	// Both fail after a commit.
	_, _ = u.File.Close(), os.Remove(u.Name())
}
