package sim

import (
	"bytes"
	"iter"
	"time"
)

// ColdRows are rows whose first read waits for the disk.
type ColdRows struct {
	// Marker is contained in their keys. Without one, no row is cold.
	Marker  []byte
	Latency time.Duration
	// LoadTimes holds when each row that was requested is in the cache.
	LoadTimes map[string]time.Duration
}

// startLoad requests key from the disk if it is cold, and returns the time until it is in the cache.
func (p *Process) startLoad(key []byte) time.Duration {
	cold := &p.machine.ColdRows
	if cold.Marker == nil || !bytes.Contains(key, cold.Marker) {
		return 0
	}
	if cold.LoadTimes[string(key)] == 0 {
		cold.LoadTimes[string(key)] = p.Now + cold.Latency
	}
	return cold.LoadTimes[string(key)] - p.Now
}

// waitForRow blocks the running turn or job until key is in the cache.
func (p *Process) waitForRow(key []byte) {
	switch delay, suspend := p.startLoad(key), p.suspendJob; {
	case delay <= 0:
	case p.isInTurn:
		p.Now += delay
	case suspend != nil:
		suspend(delay)
		p.suspendJob = suspend
	}
}

// runJob runs job as a coroutine if it can meet a cold row.
func (p *Process) runJob(job func()) {
	if p.machine.ColdRows.Marker == nil {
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
	if p := e.process; p.startLoad(key) > 0 || p.probeMissChance > 0 && p.DrawBool(p.probeMissChance) {
		return 0, false
	}
	return e.Memory.Probe(key)
}
