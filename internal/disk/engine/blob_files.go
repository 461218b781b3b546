package engine

import (
	"bytes"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Invariant: Pebble gets no error from the last write, the sync or the close of a blob file.
// Version 2.1.7 dereferences nil after one.

// blobMagic ends every blob file.
var blobMagic = []byte("\xf0\x9f\xaa\xb3\xf0\x9f\xa6\x80")

func isBlobFile(name string) bool { return strings.HasSuffix(name, ".blob") }

// mayEndBlobFile reports whether data can be the last write of a blob file.
func mayEndBlobFile(data []byte) bool {
	return bytes.HasSuffix(data, blobMagic) || bytes.HasSuffix(blobMagic, data)
}

// blobFileSystem creates blob files that return no error. A write waits for space, and any
// other failure is fatal.
type blobFileSystem struct {
	vfs.FS
	options *PebbleOptions
}

func (s blobFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || !isBlobFile(name) {
		return file, err
	}
	return &blobFile{file, name, s.options}, nil
}

type blobFile struct {
	vfs.File
	name    string
	options *PebbleOptions
}

func (f *blobFile) Write(data []byte) (int, error) {
	byteCount, err := writeWithReserve(f.File, data, f.options.Space, math.MaxInt)
	return byteCount, f.checkError(err)
}

func (f *blobFile) Sync() error     { return f.checkError(f.File.Sync()) }
func (f *blobFile) SyncData() error { return f.checkError(f.File.SyncData()) }
func (f *blobFile) Close() error    { return f.checkError(f.File.Close()) }

func (f *blobFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.checkError(err)
}

// checkError returns only if err is nil.
func (f *blobFile) checkError(err error) error {
	if err != nil {
		f.options.checkError("write "+f.name, err)
	}
	return err
}
