package server

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

func (r *systemRuntime) GetCPUUsage() (usage env.CPUUsage) {
	var cpus unix.CPUSet
	threads, err := procfs.AllThreads(unix.Getpid())
	if err != nil || unix.SchedGetaffinity(unix.Getpid(), &cpus) != nil {
		return usage
	}
	for _, thread := range threads {
		// A thread may have ended since the listing.
		if times, err := thread.Schedstat(); err == nil {
			usage.RunTime += time.Duration(times.RunningNanoseconds)
			usage.WaitTime += time.Duration(times.WaitingNanoseconds)
		}
	}
	usage.CPUCount = cpus.Count()
	return usage
}
