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

// startLoad requests key from the disk if it is cold, and returns the time until it is in the cache.
func (p *process) startLoad(key []byte) time.Duration {
	cold := &p.machine.coldRows
	if cold.marker == nil || !bytes.Contains(key, cold.marker) {
		return 0
	}
	if cold.loadTimes[string(key)] == 0 {
		cold.loadTimes[string(key)] = p.now + cold.latency
	}
	return cold.loadTimes[string(key)] - p.now
}

// waitForRow blocks the running turn or job until key is in the cache.
func (p *process) waitForRow(key []byte) {
	switch delay, suspend := p.startLoad(key), p.suspendJob; {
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

// Probe begins to load a cold row. It costs no CPU, since the Get that follows is charged.
func (e simulatedEngine) Probe(key []byte) (valueBytes int, isCached bool) {
	if p := e.process; p.startLoad(key) > 0 || p.probeMissChance > 0 && p.drawBool(p.probeMissChance) {
		return 0, false
	}
	return e.Memory.Probe(key)
}
