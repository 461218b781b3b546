// Package objectstore stores immutable objects in a directory or in S3-compatible storage.
//
// Names are relative paths with slashes. An object is either absent or complete and durable.
package objectstore

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
)

// Store is safe for concurrent use.
type Store interface {
	// Initialize creates what StartUpload needs.
	Initialize(ctx context.Context) error
	// StartUpload takes the name that Commit will get, or "". With a name it needs only a bounded buffer.
	StartUpload(ctx context.Context, name string) (Upload, error)
	// DeleteAbandonedUploads frees what dead processes have left in a directory.
	DeleteAbandonedUploads(ctx context.Context) error
	// Open returns an error that matches fs.ErrNotExist for an absent object.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the sorted names of the objects and directories in directory, relative to it.
	// It may omit those up to startAfter.
	List(ctx context.Context, directory, startAfter string) ([]string, error)
	// DeleteTree deletes all objects below directory.
	DeleteTree(ctx context.Context, directory string) error
}

// Upload is an object that is not visible yet.
type Upload interface {
	io.Writer
	// Commit creates or replaces the object with name.
	Commit(ctx context.Context, name string) error
	// Close discards the content unless it is committed.
	Close()
}

// ResolveDestination returns a form of destination that means the same to every process.
func ResolveDestination(destination string) (string, error) {
	switch scheme, _, isURL := strings.Cut(destination, "://"); {
	case isURL && scheme == s3Scheme:
		return resolveS3URL(destination)
	case isURL || destination == "":
		return "", fmt.Errorf("destination is %.100q, expected a directory or s3://BUCKET/PREFIX", destination)
	}
	return filepath.Abs(destination)
}

// IsURL reports whether destination names no directory.
func IsURL(destination string) bool { return strings.Contains(destination, "://") }

// Open takes a result of ResolveDestination. Uploads to S3 are buffered in scratchDirectory.
func Open(destination, scratchDirectory string) (Store, error) {
	if IsURL(destination) {
		return openS3(destination, scratchDirectory)
	}
	if !filepath.IsAbs(destination) {
		return nil, fmt.Errorf("destination is %.100q, expected an absolute path", destination)
	}
	return directoryStore(filepath.Clean(destination)), nil
}
