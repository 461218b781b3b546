package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/syncmarker"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// The manifest is Pebble's log of the files that it adds and deletes. Pebble takes any invalid
// record for a torn write, and then deletes the files of all later records.
const (
	manifestNameFormat = "MANIFEST-%06d"
	manifestCategory   = "pebble-manifest"
	// A chunk of a record begins with a checksum (4), a length (2) and a type (1).
	chunkHeaderBytes              = 7
	fullChunkType, firstChunkType = 1, 2
)

func parseManifestName(name string) (fileNumber uint64, err error) {
	if _, err := fmt.Sscanf(name, "MANIFEST-%d", &fileNumber); err != nil {
		return 0, fmt.Errorf("parse the manifest name %q: %w", name, err)
	}
	return fileNumber, nil
}

// manifestTail is the last valid record of a manifest.
type manifestTail struct {
	path   string
	offset int64
	data   []byte
}

// checkManifest refuses the manifest at path unless it is valid up to synced, and up to its last record.
func checkManifest(fileSystem vfs.FS, path string, synced syncmarker.Position) (*manifestTail, error) {
	fileNumber, err := parseManifestName(fileSystem.PathBase(path))
	if err != nil {
		return nil, err
	}
	data, err := readFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	var start, end int64
	for reader := record.NewReader(bytes.NewReader(data), 0); skipRecord(reader); {
		start, end = end, reader.Offset()
	}
	if end == 0 || containsRecordStart(data[min(int(end)+chunkHeaderBytes, len(data)):]) {
		return nil, newDamageError("%s is corrupt at offset %d", path, end)
	}
	if (syncmarker.Position{FileNumber: fileNumber, Offset: uint64(end)}).IsBefore(synced) {
		return nil, newDamageError("%s is corrupt or outdated: it is valid up to offset %d, but "+manifestNameFormat+" was synced up to offset %d",
			path, end, synced.FileNumber, synced.Offset)
	}
	return &manifestTail{path, start, bytes.Clone(data[start:end])}, nil
}

func skipRecord(reader *record.Reader) (isValid bool) {
	content, err := reader.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	return err == nil
}

// containsRecordStart reports whether a valid first chunk begins at any offset of data. A
// record is written only after the previous one is synced, so none follows a torn write.
func containsRecordStart(data []byte) bool {
	// Pebble stores a CRC rotated and shifted by these values.
	const checksumRotation, checksumDelta = 17, 0xa282ead8
	for table := crc32.MakeTable(crc32.Castagnoli); len(data) >= chunkHeaderBytes; data = data[1:] {
		end, chunkType := chunkHeaderBytes+int(binary.LittleEndian.Uint16(data[4:])), data[chunkHeaderBytes-1]
		if chunkType != fullChunkType && chunkType != firstChunkType || end > len(data) {
			continue
		}
		if bits.RotateLeft32(crc32.Checksum(data[chunkHeaderBytes-1:end], table), checksumRotation)+checksumDelta == binary.LittleEndian.Uint32(data) {
			return true
		}
	}
	return false
}

// rewriteRecord makes the record durable. After a failed sync, the kernel serves it from pages
// that count as clean, so a sync alone would write nothing.
func (t *manifestTail) rewriteRecord(fileSystem vfs.FS) error {
	file, err := fileSystem.OpenReadWrite(t.path, manifestCategory)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(t.data, t.offset)
	return errors.Join(err, file.Sync(), file.Close())
}

// manifestFileSystem advances PebbleOptions.ManifestMarker with each sync of the current
// manifest, before Pebble reports that change as durable. Pebble makes one change at a time.
type manifestFileSystem struct {
	vfs.FS
	options *PebbleOptions
	newest  *manifestFile
}

func (s *manifestFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || category != manifestCategory {
		return file, err
	}
	s.newest = &manifestFile{File: file, space: s.options.Space}
	s.newest.end.FileNumber, err = parseManifestName(s.PathBase(name))
	// Pebble syncs the directory only after its marker names this file.
	if err := errors.Join(err, volume.SyncDirectory(s.FS, s.PathDir(name))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s.newest, nil
}

// Remove makes the successor of one of Pebble's markers durable first, so that a power loss
// leaves at least one of them on any file system.
func (s *manifestFileSystem) Remove(name string) error {
	if strings.HasPrefix(s.PathBase(name), "marker.") {
		s.options.checkError("sync the directory", volume.SyncDirectory(s.FS, s.PathDir(name)))
	}
	return s.FS.Remove(name)
}

// handleManifestCreated is called once the newest manifest is synced, and durably the current one.
func (s *manifestFileSystem) handleManifestCreated(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		s.newest.marker = s.options.ManifestMarker
		s.options.checkError("record the manifest's end", s.newest.marker.Advance(s.newest.end))
	}
}

type manifestFile struct {
	vfs.File
	space SpaceMonitor
	end   syncmarker.Position
	// marker is nil until the manifest is current.
	marker *syncmarker.Marker
}

// Write does not wait for space beyond the node's reserves, since Pebble deletes no file meanwhile. Its error is fatal.
func (f *manifestFile) Write(data []byte) (int, error) {
	const maxRetryCount = 3
	byteCount, err := writeWithReserve(f.File, data, f.space, maxRetryCount)
	f.end.Offset += uint64(byteCount)
	return byteCount, err
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.marker.Advance(f.end)
}
