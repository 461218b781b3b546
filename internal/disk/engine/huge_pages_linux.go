package engine

import "golang.org/x/sys/unix"

// adviseHugePages saves a page fault per 4 KiB, and most misses of the TLB.
func adviseHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without them uses small pages.
}
