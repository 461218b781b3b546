// Package atomicfile replaces small files so that a reader, or a restart after a
// power loss, finds either the old or the new content.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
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
	// The mode is set at the creation, since some network file systems refuse chmod.
	temporary, err := os.OpenFile(filepath.Join(directory, getTemporaryPrefix(path)+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	if err := errors.Join(writeContent(temporary), temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary.Name(), path); err != nil {
		return err
	}
	return volume.SyncDirectory(volume.FileSystem, directory)
}

// randomSuffixPattern matches the results of rand.Text, and no suffix that an operator would choose.
var randomSuffixPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

func getTemporaryPrefix(path string) string { return "." + filepath.Base(path) + "." }

// RemoveTemporaries deletes the files that crashes during writes of path have left. The caller
// must exclude concurrent writes.
func RemoveTemporaries(path string) error {
	directory := filepath.Dir(path)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if suffix, isFound := strings.CutPrefix(entry.Name(), getTemporaryPrefix(path)); isFound && randomSuffixPattern.MatchString(suffix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
