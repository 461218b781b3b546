package engine

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapMemory returns zeroed memory outside Go's heap, where the garbage collector would
// double its cost. A page becomes resident when it is first written.
func mapMemory(byteCount int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes: %w", byteCount, err)
	}
	return memory, nil
}

// slotBytes is the size of a hash table's slot.
const slotBytes = 8

// castToSlots requires memory to be aligned to slotBytes.
func castToSlots(memory []byte) []atomic.Uint64 {
	return unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[0])), len(memory)/slotBytes)
}
