// Package hardware shortens the CPU's waits for memory. A load that misses the core's cache takes
// 150 to 330 ns on a shared server, and independent loads overlap. See journal/cache-misses.md.
package hardware

// CacheLineBytes is the unit in which the CPU loads memory.
const CacheLineBytes = 64

// PrefetchAll is PrefetchBytes for buffers in different pages, whose address translations then overlap too.
//
//go:noinline
func PrefetchAll(buffers [][]byte) (sum byte) {
	for _, data := range buffers {
		if len(data) > 0 {
			sum += data[0]
		}
	}
	for _, data := range buffers {
		sum += PrefetchBytes(data)
	}
	return sum
}

// PrefetchBytes loads all cache lines of data at once. The result is meaningless: Go has no
// prefetch instruction, and would drop the loads if it could see their values unused.
//
//go:noinline
func PrefetchBytes(data []byte) (sum byte) {
	for offset := 0; offset < len(data); offset += CacheLineBytes {
		sum += data[offset]
	}
	if len(data) > 0 {
		sum += data[len(data)-1]
	}
	return sum
}
