package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

// markerPrefix begins the name of an empty directory that shows which processes share a destination.
const markerPrefix = ".marker-"

// CreateMarker changes nothing that lets a node write to directory. The caller must call remove.
func CreateMarker(ctx context.Context, directory string) (name string, remove func() error, err error) {
	name = markerPrefix + rand.Text()
	path := filepath.Join(directory, name)
	remove = func() error { return interruptible.Run(ctx, directory, func() error { return os.Remove(path) }) }
	return name, remove, interruptible.Run(ctx, directory, func() error { return os.MkdirAll(path, 0o700) })
}

// FindMarker fails unless directory is the one in which another process has created the marker with name.
func FindMarker(directory, name string) error {
	_, err := os.Stat(filepath.Join(directory, filepath.Base(name)))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is another directory than on the command's machine; mount the shared file system on both", directory)
	}
	return err
}
