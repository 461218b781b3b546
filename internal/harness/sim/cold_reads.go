package sim

import (
	"bytes"
	"iter"
	"time"
)

// coldRows are rows whose first read waits for the disk.
type coldRows struct {
	// marker is contained in their keys. Without one, no row is cold.
	marker  []byte
	latency time.Duration
	// loadTimes holds when each row that was requested is in the cache.
	loadTimes map[string]time.Duration
}

// waitForRow blocks the running turn or job until key is in the cache.
func (p *process) waitForRow(key []byte) {
	cold := &p.machine.coldRows
	if cold.marker == nil || !bytes.Contains(key, cold.marker) {
		return
	}
	if cold.loadTimes[string(key)] == 0 {
		cold.loadTimes[string(key)] = p.now + cold.latency
	}
	switch delay, suspend := cold.loadTimes[string(key)]-p.now, p.suspendJob; {
	case delay <= 0:
	case p.isInTurn:
		p.now += delay
	case suspend != nil:
		suspend(delay)
		p.suspendJob = suspend
	}
}

// runJob runs job as a coroutine if it can meet a cold row.
func (p *process) runJob(job func()) {
	if p.machine.coldRows.marker == nil {
		job()
		return
	}
	resume, _ := iter.Pull(func(yield func(time.Duration) bool) {
		p.suspendJob = yield
		job()
	})
	var continueJob func()
	continueJob = func() {
		delay, isSuspended := resume()
		if p.suspendJob = nil; isSuspended {
			p.scheduleCallback(delay, continueJob)
		}
	}
	continueJob()
}

func (e simulatedEngine) IsReadingFromDisk() bool { return e.process.machine.coldRows.marker != nil }
