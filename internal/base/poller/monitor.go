package poller

import (
	"runtime"
	"time"
)

// MonitorInterval is how often PaceRuntimeMonitor calls isBusy.
const MonitorInterval = 100 * time.Millisecond

// stallCheckInterval is the longest period of the runtime's monitor thread.
const stallCheckInterval = 10 * time.Millisecond

// PaceRuntimeMonitor adds a processor to GOMAXPROCS for its own use, and never returns.
//
// The runtime's monitor thread (sysmon) suspends itself whenever all processors are idle. The next
// blocking system call wakes it, and it then polls every 20 µs, so each log write would cost several
// thread wake-ups. While isBusy holds, this function occupies a processor without using a CPU, which
// keeps the monitor at its longest period. Otherwise its timer wakes the monitor once per MonitorInterval.
//
// At the same periods it calls WakeWorkerIfStalled, so a long callback cannot hold up the other loops of p.
func (p *Poller) PaceRuntimeMonitor(isBusy func() bool) {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	for {
		if !isBusy() {
			time.Sleep(MonitorInterval)
			p.WakeWorkerIfStalled()
			continue
		}
		for range MonitorInterval / stallCheckInterval {
			sleepOnProcessor(stallCheckInterval)
			p.WakeWorkerIfStalled()
		}
	}
}
