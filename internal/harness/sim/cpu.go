package sim

import (
	"runtime/debug"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// The CPU time of a loop's operations at a CPUSlowdown of 1. They are rounded from
// profiles of the server: a payment costs its leader's loop about 100 µs, and a loop
// spills about 200 MB/s.
const (
	// callbackCost is charged for each posted callback and each timer.
	callbackCost = 5 * time.Microsecond
	// messageCost is charged for each sent message, and for each append to the log.
	messageCost = 2 * time.Microsecond
	// flushCost is charged for each write to a connection.
	flushCost = 5 * time.Microsecond
	// lookupCost is charged for each point read and each new iterator.
	lookupCost = 4 * time.Microsecond
	// rowCost is charged for each row that an iterator returns or a batch writes.
	rowCost = time.Microsecond
	// byteCost is charged for each byte that is sent, logged, read or written.
	byteCost = time.Nanosecond
)

// chargeCPU advances the time of the running turn. Work outside the loops is free.
func (p *Process) chargeCPU(cost time.Duration, byteCount int) {
	if p.isInTurn {
		cost += time.Duration(byteCount) * byteCost
		p.checkCallbackCost(cost)
		runTime := cost * time.Duration(p.machine.CPUSlowdown)
		waitTime := runTime * time.Duration(p.machine.CompetitorCount)
		p.Now += runTime + waitTime
		p.machine.waitTime += waitTime
	}
}

// maxCallbackCost is the rest of a turn, and two steps of 20 ms.
const maxCallbackCost = 50 * time.Millisecond

// startCallback precedes each callback and timer of a loop.
func (p *Process) startCallback() {
	p.callbackCost = 0
	p.chargeCPU(callbackCost, 0)
}

// checkCallbackCost fails a callback, with the end of its turn, whose work exceeds maxCallbackCost. Without a
// CPUSlowdown no time passes in a turn, so the node could not tell that the turn is over.
func (p *Process) checkCallbackCost(addedCost time.Duration) {
	if p.callbackCost += addedCost; p.callbackCost > maxCallbackCost && p.machine.CPUSlowdown > 0 {
		p.ReportFailure("a callback of node %d has used %v of CPU time, expected at most %v:\n%s", p.machine.ID, p.callbackCost, maxCallbackCost, debug.Stack())
		p.callbackCost = 0
	}
}

// GetCPUUsage implements env.Runtime.
func (p *Process) GetCPUUsage() env.CPUUsage {
	// cpuCount exceeds the number of loops, each of which has its own core.
	const cpuCount = 64
	return env.CPUUsage{RunTime: p.machine.busyTime - p.machine.waitTime, WaitTime: p.machine.waitTime, CPUCount: cpuCount}
}

// runChargedTurn runs a turn on a core of its own. The simulated time advances during
// the turn, so the loop's clock and the times of its output include the work before them.
// It then returns to the start of the turn, where all other loops and hosts still are.
func (d *loopDriver) runChargedTurn() (deadline time.Duration) {
	p := d.process
	startTime := p.Now
	p.isInTurn, p.callbackCost = true, 0
	deadline = d.loop.RunTurn()
	p.isInTurn = false
	p.machine.busyTime += p.Now - startTime
	d.turnEndTime, p.Now = p.Now, startTime
	return deadline
}

// chargedReader charges the reads of an engine or one of its snapshots.
type chargedReader struct {
	reader  engine.Reader
	process *Process
}

func (r chargedReader) Get(key []byte) ([]byte, bool) {
	r.process.waitForRow(key)
	value, found := r.reader.Get(key)
	r.process.chargeCPU(lookupCost, len(value))
	return value, found
}

func (r chargedReader) NewIterator(span engine.Span) engine.Iterator {
	r.process.chargeCPU(lookupCost, 0)
	return chargedIterator{r.reader.NewIterator(span), r.process}
}

type chargedIterator struct {
	engine.Iterator
	process *Process
}

func (i chargedIterator) Next() bool     { return i.chargeMove(i.Iterator.Next()) }
func (i chargedIterator) Previous() bool { return i.chargeMove(i.Iterator.Previous()) }

func (i chargedIterator) chargeMove(hasRow bool) bool {
	if !hasRow {
		return false
	}
	i.process.waitForRow(i.Key())
	i.process.chargeCPU(rowCost, len(i.Key())+len(i.Value()))
	return true
}

type chargedBatch struct {
	engine.Batch
	process *Process
}

func (b chargedBatch) Set(key, value []byte) {
	b.process.chargeCPU(rowCost, len(key)+len(value))
	b.Batch.Set(key, value)
}

func (b chargedBatch) Delete(key []byte) {
	b.process.chargeCPU(rowCost, len(key))
	b.Batch.Delete(key)
}

func (e simulatedEngine) Get(key []byte) ([]byte, bool) {
	return chargedReader{e.Memory, e.process}.Get(key)
}

func (e simulatedEngine) NewIterator(span engine.Span) engine.Iterator {
	return chargedReader{e.Memory, e.process}.NewIterator(span)
}

func (s simulatedSnapshot) Get(key []byte) ([]byte, bool) {
	return chargedReader{s.Snapshot, s.process}.Get(key)
}

func (s simulatedSnapshot) NewIterator(span engine.Span) engine.Iterator {
	return chargedReader{s.Snapshot, s.process}.NewIterator(span)
}
