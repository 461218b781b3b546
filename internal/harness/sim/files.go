package sim

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// simulatedFiles implements env.Files. A file is durable at once, and never modified.
type simulatedFiles struct {
	process *process
	image   *diskImage
}

func (f simulatedFiles) ListFiles() (infos []env.FileInfo, err error) {
	for _, id := range slices.Sorted(maps.Keys(f.image.files)) {
		infos = append(infos, env.FileInfo{ID: id, ByteCount: int64(len(f.image.files[id]))})
	}
	return infos, nil
}

func (f simulatedFiles) WriteFile(id uint64, data []byte) error {
	if f.process.machine.disk.isFull {
		return syscall.ENOSPC
	}
	f.image.files[id] = bytes.Clone(data)
	f.process.writeTrace("n%d wrote file %d of %d bytes", f.process.machine.id, id, len(data))
	return nil
}

func (f simulatedFiles) ReadFile(id uint64, offset, byteCount int64) ([]byte, error) {
	data, found := f.image.files[id]
	switch {
	case !found:
		return nil, fs.ErrNotExist
	case offset+byteCount > int64(len(data)):
		return nil, io.EOF
	}
	return bytes.Clone(data[offset : offset+byteCount]), nil
}

func (f simulatedFiles) RemoveFile(id uint64) error {
	delete(f.image.files, id)
	return nil
}

func (f simulatedFiles) GetBudget(int64) int64 {
	if f.process.machine.disk.isFull {
		return 0
	}
	return math.MaxInt64
}
