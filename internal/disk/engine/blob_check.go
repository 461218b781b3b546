package engine

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// These checks find the damage on which Pebble would panic without naming the file: in a footer,
// and in any block that a rewrite reads.

// checkBlobFile reads the footer of the file at path, and then calls checkBlocks.
func checkBlobFile(fileSystem vfs.FS, path string, checkBlocks func(*blob.FileReader) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err == nil {
		err = checkBlocks(reader)
	}
	if err != nil {
		return newDamageError("%s: %w", path, err)
	}
	return nil
}

func checkBlobFooter(fileSystem vfs.FS, path string) error {
	return checkBlobFile(fileSystem, path, func(*blob.FileReader) error { return nil })
}

func readBlobBlocks(reader *blob.FileReader) error {
	// Pebble exports no decoder of the index, whose second column has the blocks' boundaries.
	const headerBytes, offsetsColumn = 4, 1
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	decoder := colblk.DecodeBlock(index.BlockData(), headerBytes)
	offsets := colblk.DecodeColumn(&decoder, offsetsColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen}
		values, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

// rewriteCheckingFileSystem checks the input of a rewrite when its output is created. The
// listener that learns of the input runs under Pebble's mutex, and so must not read it.
type rewriteCheckingFileSystem struct {
	vfs.FS
	options *PebbleOptions
	// uncheckedNames is a set of strings.
	uncheckedNames sync.Map
	// mutex makes a rewrite wait while another one checks its input.
	mutex sync.Mutex
}

func (s *rewriteCheckingFileSystem) handleRewriteBegin(info pebble.BlobFileRewriteInfo) {
	s.uncheckedNames.Store(info.Input.DiskFileNum.String()+".blob", nil)
}

func (s *rewriteCheckingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == blobRewriteCategory {
		s.checkInputs(s.PathDir(name))
	}
	return s.FS.Create(name, category)
}

func (s *rewriteCheckingFileSystem) checkInputs(directory string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name := range s.uncheckedNames.Range {
		s.uncheckedNames.Delete(name)
		s.options.checkError("rewrite blob file", checkBlobFile(s.FS, s.PathJoin(directory, name.(string)), readBlobBlocks))
	}
}
