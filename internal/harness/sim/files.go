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
	process *Process
	image   *DiskImage
}

func (f simulatedFiles) ListFiles() (infos []env.FileInfo, err error) {
	for _, id := range slices.Sorted(maps.Keys(f.image.Files)) {
		infos = append(infos, env.FileInfo{ID: id, ByteCount: int64(len(f.image.Files[id]))})
	}
	return infos, nil
}

func (f simulatedFiles) WriteFile(id uint64, data []byte) error {
	if f.process.machine.Disk.IsFull {
		return syscall.ENOSPC
	}
	f.image.Files[id] = bytes.Clone(data)
	f.process.writeTrace("n%d wrote file %d of %d bytes", f.process.machine.ID, id, len(data))
	return nil
}

func (f simulatedFiles) ReadFile(id uint64, offset, byteCount int64) ([]byte, error) {
	data, found := f.image.Files[id]
	switch {
	case !found:
		return nil, fs.ErrNotExist
	case offset+byteCount > int64(len(data)):
		return nil, io.EOF
	}
	return bytes.Clone(data[offset : offset+byteCount]), nil
}

func (f simulatedFiles) RemoveFile(id uint64) error {
	delete(f.image.Files, id)
	return nil
}

func (f simulatedFiles) GetBudget(int64) int64 {
	if f.process.machine.Disk.IsFull {
		return 0
	}
	return math.MaxInt64
}
