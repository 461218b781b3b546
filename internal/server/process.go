package server

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

const (
	// maxDefaultLoopCount reflects that more loops batch less, and divide the node's memory limits.
	maxDefaultLoopCount = 8
	// ballastBytes is the least that the node allocates between two garbage
	// collections. See journal/transport.md.
	ballastBytes = 64 << 20
	// hugePageHeapBytes covers the heap of a saturated node. See journal/cache-misses.md.
	hugePageHeapBytes = 256 << 20
	// heapSampleBytes is the mean distance between the samples of a heap profile. The runtime's
	// default of 512 KiB takes 0.6% of a saturated node.
	heapSampleBytes = 4 << 20
)

// ballast counts as live heap, so the collector lets a small heap grow by
// ballastBytes rather than by a few megabytes. Its pages are never touched, and
// take no memory. A higher GOGC would also multiply a large heap.
var ballast []byte

// GetDefaultLoopCount returns one data loop per core. An idle loop takes no thread.
func GetDefaultLoopCount() int { return min(runtime.GOMAXPROCS(0), maxDefaultLoopCount) }

// prepareHeap allocates the ballast, and requests huge pages for the addresses after it, which
// the allocator uses first. The runtime never requests them, and most kernels wait for a request.
func prepareHeap() {
	runtime.MemProfileRate = heapSampleBytes
	ballast = make([]byte, ballastBytes)
	hardware.AdviseHugePages(make([]byte, hugePageHeapBytes))
	runtime.GC()
	runtime.KeepAlive(ballast)
}

// getCPUTime returns the user and system time of the process, or 0 if unknown.
func getCPUTime() time.Duration {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getResidentBytes returns the physical memory of the process, or 0 if unknown.
func getResidentBytes() uint64 {
	content, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0
	}
	var virtualPageCount, residentPageCount uint64
	if _, err := fmt.Sscan(string(content), &virtualPageCount, &residentPageCount); err != nil {
		return 0
	}
	return residentPageCount * uint64(os.Getpagesize())
}
