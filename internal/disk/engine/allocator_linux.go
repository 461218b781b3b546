package engine

// With cgo, Pebble takes its block cache and memtables from malloc. Goroutines move
// between threads, so each of glibc's per-thread arenas would grow toward the size
// of the cache, and keep freed memtables. See journal/large-transactions.md.

/*
#include <malloc.h>

#ifdef __GLIBC__
// A constructor runs before the Go runtime creates threads and their arenas.
__attribute__((constructor)) static void configure_allocator(void) {
	mallopt(M_ARENA_MAX, 1);
	// Freeing an allocation of at least 1 MiB, such as a memtable, unmaps it.
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
}
#endif
*/
import "C"
