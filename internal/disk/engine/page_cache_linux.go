package engine

import "golang.org/x/sys/unix"

// readPageCache fills data if the page cache has all of it. Otherwise the kernel begins to
// read the missing pages. A file system without RWF_NOWAIT always fails.
func readPageCache(descriptor uintptr, data []byte, offset int64) (isComplete bool) {
	byteCount, _ := unix.Preadv2(int(descriptor), [][]byte{data}, offset, unix.RWF_NOWAIT) // A blocking read reports the error.
	return byteCount == len(data)
}

// disableAccessTime spares each read the check of the inode's times.
func disableAccessTime(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_NOATIME) // It is refused for another user's file.
}
