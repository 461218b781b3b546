package engine

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

// memtableMemory is the hash table and the records of one memtable.
type memtableMemory struct {
	bytes     []byte
	slotCount int
	// residentBytes is how much of bytes has been written.
	residentBytes atomic.Int64
}

// memtablePool keeps the memory of one flushed memtable for the next. A page fault on an
// event loop costs more than the write, and may wait for the kernel to free a huge page.
// It is safe for concurrent use.
type memtablePool struct {
	// residentBytes sums all memory that the pool has mapped.
	residentBytes atomic.Int64
	// retiredBytes sums the memtables that have been flushed since one was last released.
	retiredBytes atomic.Int64
	mutex        sync.Mutex
	spare        *memtableMemory
	isClosed     bool
}

// acquireMemory returns memory whose slots are zero.
func (p *memtablePool) acquireMemory(slotCount, recordBytes int) (*memtableMemory, error) {
	byteCount := slotCount*slotBytes + recordBytes
	p.mutex.Lock()
	spare := p.spare
	p.spare = nil
	p.mutex.Unlock()
	if spare != nil && spare.slotCount == slotCount && len(spare.bytes) == byteCount {
		return spare, nil
	}
	go p.unmapMemory(spare)
	mapped, err := mapMemory(byteCount)
	if err != nil {
		return nil, err
	}
	hardware.AdviseHugePages(mapped)
	return &memtableMemory{bytes: mapped, slotCount: slotCount}, nil
}

// recordUse notes that memory holds recordBytes of records.
func (p *memtablePool) recordUse(memory *memtableMemory, recordBytes int) {
	if growth := int64(memory.slotCount*slotBytes+recordBytes) - memory.residentBytes.Load(); growth > 0 {
		memory.residentBytes.Add(growth)
		p.residentBytes.Add(growth)
	}
}

// retireMemory follows the flush of memory's memtable. Only a garbage collection releases it,
// and the collector's pacing does not see it, so the pool starts one after each maxBytes. A collection
// takes seconds with the heap of many open transactions, so it also waits for a quarter of what exceeds the usual heap.
func (p *memtablePool) retireMemory(memory *memtableMemory, maxBytes int) {
	const usualHeapBytes, excessDivisor = 128 << 20, 4
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	if metrics.Read(liveHeap); p.retiredBytes.Add(memory.residentBytes.Load()) >= max(int64(maxBytes), (int64(liveHeap[0].Value.Uint64())-usualHeapBytes)/excessDivisor) {
		p.retiredBytes.Store(0)
		go runtime.GC()
	}
}

// releaseMemory takes memory that nothing reads any more.
func (p *memtablePool) releaseMemory(memory *memtableMemory) {
	p.retiredBytes.Store(0)
	// One call of clear cannot be preempted, and would delay a garbage collection.
	const chunkBytes = 256 << 10
	for chunk := range slices.Chunk(memory.bytes[:memory.slotCount*slotBytes], chunkBytes) {
		clear(chunk)
	}
	p.mutex.Lock()
	if !p.isClosed {
		p.spare, memory = memory, p.spare
	}
	p.mutex.Unlock()
	p.unmapMemory(memory)
}

func (p *memtablePool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unmapMemory(p.spare)
	p.spare, p.isClosed = nil, true
}

// unmapMemory accepts nil.
func (p *memtablePool) unmapMemory(memory *memtableMemory) {
	if memory != nil {
		_ = unix.Munmap(memory.bytes) // fails only for memory that is not mapped
		p.residentBytes.Add(-memory.residentBytes.Load())
	}
}
