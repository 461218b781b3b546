package hardware

import "golang.org/x/sys/unix"

// AdviseHugePages saves a page fault per 4 KiB of memory, which must begin at a page, and most misses of the TLB.
func AdviseHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without them uses small pages.
}
