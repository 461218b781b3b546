package env

import "time"

// CPUUsage is the operating system's account of a process since its start, summed over its threads.
type CPUUsage struct {
	RunTime time.Duration
	// WaitTime is the time spent runnable without a CPU: in a run queue, or throttled by a quota.
	WaitTime time.Duration
	// CPUCount is the number of CPUs on which the process may run.
	CPUCount int
}
