package volume

import "syscall"

func getBlockBytes(statistics *syscall.Statfs_t) uint64 { return uint64(statistics.Frsize) }
