// Package atomicfile replaces small files so that a reader, or a restart after a
// power loss, finds either the old or the new content.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Write replaces the file at path durably.
func Write(path string, content []byte, mode os.FileMode) error {
	return WriteWith(path, mode, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// WriteWith is Write for the content that writeContent writes to the new file.
func WriteWith(path string, mode os.FileMode, writeContent func(*os.File) error) error {
	directory := filepath.Dir(path)
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	if err := errors.Join(writeContent(temporary), temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
