package syncmarker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// Position is the end of the synced bytes. The zero value precedes all bytes.
type Position struct{ FileNumber, Offset uint64 }

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.FileNumber, other.FileNumber), cmp.Compare(p.Offset, other.Offset)) < 0
}

// Marker stores a Position. It is not safe for concurrent use. A nil Marker stores nothing.
type Marker struct {
	fileSystem            vfs.FS
	directory, nameFormat string
	position              Position
	// names lists the marker's files. An interrupted Advance leaves several.
	names []string
}

// Load reads the marker called name in directory, which need not exist yet. It changes no file.
func Load(fileSystem vfs.FS, directory, name string) (*Marker, error) {
	m := &Marker{fileSystem: fileSystem, directory: directory, nameFormat: name + "-%d-%d.synced"}
	fileNames, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, fileName := range fileNames {
		var parsed Position
		if _, err := fmt.Sscanf(fileName, m.nameFormat, &parsed.FileNumber, &parsed.Offset); err != nil {
			continue
		}
		if m.names = append(m.names, fileName); m.position.IsBefore(parsed) {
			m.position = parsed
		}
	}
	return m, nil
}

// GetPosition returns the stored position.
func (m *Marker) GetPosition() Position {
	if m == nil {
		return Position{}
	}
	return m.position
}

// Advance durably stores position, up to which the files must be synced. Without disk space or
// a file descriptor it may keep the previous position, and returns no error.
func (m *Marker) Advance(position Position) error {
	if m == nil || !m.position.IsBefore(position) {
		return nil
	}
	err := m.replaceFiles(position)
	if volume.IsOutOfSpace(err) || volume.IsOutOfDescriptors(err) {
		return nil
	}
	return err
}

func (m *Marker) replaceFiles(position Position) error {
	name := fmt.Sprintf(m.nameFormat, position.FileNumber, position.Offset)
	file, err := m.fileSystem.Create(m.fileSystem.PathJoin(m.directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = file.Close()
	for _, previous := range m.names {
		err = errors.Join(err, m.fileSystem.RemoveAll(m.fileSystem.PathJoin(m.directory, previous)))
	}
	m.position, m.names = position, []string{name}
	if err != nil {
		return err
	}
	return volume.SyncDirectory(m.fileSystem, m.directory)
}
