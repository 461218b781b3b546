package poller

import (
	"runtime"
	"time"
	_ "unsafe" // for go:linkname
)

// MonitorInterval is how often WatchWorkers is called.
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
// thread wake-ups. After WatchWorkers(true), this function occupies a processor without using a CPU, which
// keeps the monitor at its longest period, and calls WakeWorkerIfStalled at that period.
func (p *Poller) PaceRuntimeMonitor() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	for range p.busySignals {
		// This lasts until the next signal is pending.
		for range MonitorInterval/stallCheckInterval + 1 {
			sleepOnProcessor(stallCheckInterval)
			renewTimeSlice() // A preemption would cost a signal, and wake a thread.
			p.WakeWorkerIfStalled()
		}
	}
}

// WatchWorkers keeps a long callback from holding up the other loops of p. A goroutine outside p must call it
// every MonitorInterval.
func (p *Poller) WatchWorkers(isBusy bool) {
	p.WakeWorkerIfStalled()
	if isBusy {
		select {
		case p.busySignals <- struct{}{}:
		default:
		}
	}
}
