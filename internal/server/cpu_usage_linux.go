package server

import (
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// cpuSampler sums the schedstat files of the threads. It belongs to the control loop.
type cpuSampler struct {
	// paths has one NUL-terminated element per thread.
	paths [][]byte
	// threadCount is the runtime's count when paths was listed, or 0 if paths is outdated.
	threadCount int
}

// GetCPUUsage implements env.Runtime.
func (s *cpuSampler) GetCPUUsage() (usage env.CPUUsage) {
	if threadCount, _ := runtime.ThreadCreateProfile(nil); threadCount != s.threadCount {
		threads, err := procfs.AllThreads(unix.Getpid())
		if err != nil {
			return usage
		}
		s.paths, s.threadCount = s.paths[:0], threadCount
		for _, thread := range threads {
			s.paths = append(s.paths, fmt.Appendf(nil, "/proc/self/task/%d/schedstat\x00", thread.PID))
		}
	}
	var cpus unix.CPUSet
	if unix.SchedGetaffinity(unix.Getpid(), &cpus) != nil {
		return usage
	}
	for _, path := range s.paths {
		runTime, waitTime, err := readSchedstat(path)
		if err != nil {
			s.threadCount = 0 // The thread may have ended, and another may have replaced it.
		}
		usage.RunTime, usage.WaitTime = usage.RunTime+runTime, usage.WaitTime+waitTime
	}
	usage.CPUCount = cpus.Count()
	return usage
}

// readSchedstat makes raw system calls, since none of them blocks. Ordinary ones would wake the
// runtime's monitor thread, which then polls every 20 µs.
func readSchedstat(path []byte) (runTime, waitTime time.Duration, err error) {
	// An absolute path needs no directory descriptor.
	descriptor, _, errno := unix.RawSyscall(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(&path[0])), unix.O_RDONLY|unix.O_CLOEXEC)
	if errno != 0 {
		return 0, 0, errno
	}
	var content [128]byte
	byteCount, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&content)), uintptr(len(content)))
	if _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, descriptor, 0, 0); errno != 0 {
		return 0, 0, errno
	}
	_, err = fmt.Sscan(string(content[:byteCount]), &runTime, &waitTime)
	return runTime, waitTime, err
}
