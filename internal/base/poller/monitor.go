package poller

import (
	"runtime"
	"time"
	_ "unsafe" // for go:linkname
)

// MonitorInterval is how often PaceRuntimeMonitor calls isBusy.
const MonitorInterval = 100 * time.Millisecond

// stallCheckInterval is less than the 10 ms after which the runtime's monitor thread preempts a goroutine.
const stallCheckInterval = 9500 * time.Microsecond

// renewTimeSlice is runtime.Gosched without waking another thread. The runtime keeps it linkable (go.dev/issue/67401).
//
//go:linkname renewTimeSlice runtime.goyield
func renewTimeSlice()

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
			renewTimeSlice() // A preemption would cost a signal, and wake a thread.
			p.WakeWorkerIfStalled()
		}
	}
}
