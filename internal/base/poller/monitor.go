package poller

import (
	"runtime"
	"time"
)

// MonitorInterval is how often PaceRuntimeMonitor calls isBusy.
const MonitorInterval = 100 * time.Millisecond

// PaceRuntimeMonitor adds a processor to GOMAXPROCS for its own use, and never returns.
//
// The runtime's monitor thread (sysmon) suspends itself whenever all processors are idle. The next
// blocking system call wakes it, and it then polls every 20 µs, so each log write would cost several
// thread wake-ups. While isBusy holds, this function occupies a processor without using a CPU, which
// keeps the monitor at its longest period of 10 ms.
//
// Otherwise its timer wakes the monitor once per MonitorInterval. In both cases the monitor polls the
// network if no thread does, so a long callback cannot hold up the loops that share its thread.
func PaceRuntimeMonitor(isBusy func() bool) {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	for {
		if isBusy() {
			sleepOnProcessor(MonitorInterval)
		} else {
			time.Sleep(MonitorInterval)
		}
	}
}
