// Package atomicfile replaces small files so that a reader, or a restart after a
// power loss, finds either the old or the new content.
package atomicfile

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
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
	return WriteInterruptibly(context.Background(), path, mode, writeContent)
}

// WriteInterruptibly is WriteWith, and abandons a system call that blocks after ctx has ended.
func WriteInterruptibly(ctx context.Context, path string, mode os.FileMode, writeContent func(*os.File) error) error {
	directory := filepath.Dir(path)
	temporaryPath := filepath.Join(directory, getTemporaryPrefix(path)+rand.Text())
	// The mode is set at the creation, since some network file systems refuse chmod.
	temporary, err := interruptible.OpenFile(ctx, temporaryPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil && ctx.Err() == nil {
		return err
	}
	if err == nil {
		file := interruptible.NewFile(ctx, temporary)
		if err = writeContent(temporary); err == nil {
			err = file.Sync()
		}
		err = cmp.Or(err, file.Close())
	}
	if err == nil {
		err = interruptible.Run(ctx, path, func() error { return os.Rename(temporaryPath, path) })
	}
	if err == nil {
		return interruptible.Run(ctx, directory, func() error { return volume.SyncDirectory(volume.FileSystem, directory) })
	}
	if removal := interruptible.Run(ctx, temporaryPath, func() error { return os.Remove(temporaryPath) }); removal != nil && !errors.Is(removal, fs.ErrNotExist) {
		return fmt.Errorf("%w; %s may remain", err, temporaryPath)
	}
	return err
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
