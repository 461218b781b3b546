package eventloop

import (
	"sync/atomic"
	"time"
)

// Writer is a log in which turns queue records without waking its own goroutine.
type Writer interface {
	// WriteQueued writes the queued records on the caller's goroutine, unless there are none or
	// another goroutine is writing. It calls synced before their callbacks.
	WriteQueued(synced func())
	// WakeWriter has the queued records written in the background.
	WakeWriter()
}

// The states of a Driver. A goroutine owns the loop from when it leaves stateIdle.
const (
	stateIdle int32 = iota
	stateOwned
	// stateWoken makes the owner run another turn.
	stateWoken
)

// workerCount is one goroutine for the turns, and one that may be blocked in the Writer.
const workerCount = 2

// Driver runs a loop in real time.
//
// Waking a thread costs more than a turn with one message. A goroutine that leaves the loop
// idle therefore writes the log itself, and then runs the turn that handles the result. If
// input arrives meanwhile, the other goroutine takes over, so no turn waits for the disk.
type Driver struct {
	Loop   *Loop
	writer Writer
	state  atomic.Int32
	// handovers passes the ownership of the loop to a worker.
	handovers chan struct{}
	// alarm and alarmDeadline belong to the owner.
	alarm         *time.Timer
	alarmDeadline time.Duration
}

// NewDriver returns a driver whose loop runs no turn before Start.
func NewDriver(clock func() time.Duration, writer Writer) *Driver {
	d := &Driver{writer: writer, handovers: make(chan struct{}, 1), alarmDeadline: NoDeadline}
	d.Loop, d.alarm = New(clock, d.wakeLoop), time.AfterFunc(NoDeadline, d.wakeLoop)
	d.state.Store(stateOwned)
	return d
}

// Start runs the loop until the process ends. It must be called once.
func (d *Driver) Start() {
	for range workerCount {
		go d.runWorker()
	}
	d.handovers <- struct{}{}
}

func (d *Driver) wakeLoop() {
	if d.state.Swap(stateWoken) == stateIdle {
		d.handovers <- struct{}{}
	}
}

func (d *Driver) runWorker() {
	isOwner := false
	acquireLoop := func() { isOwner = d.state.CompareAndSwap(stateIdle, stateOwned) }
	for range d.handovers {
		for isOwner = true; isOwner; d.writer.WriteQueued(acquireLoop) {
			d.runUntilIdle()
			isOwner = false
		}
	}
}

// runUntilIdle ends the caller's ownership of the loop.
func (d *Driver) runUntilIdle() {
	for {
		d.state.Store(stateOwned)
		if deadline := d.Loop.RunTurn(); deadline > d.Loop.now {
			d.setAlarm(deadline)
			if d.state.CompareAndSwap(stateOwned, stateIdle) {
				return
			}
		}
		d.writer.WakeWriter()
	}
}

// setAlarm keeps an earlier alarm that is not yet due, which at worst causes an empty turn.
func (d *Driver) setAlarm(deadline time.Duration) {
	if deadline < d.alarmDeadline || d.alarmDeadline <= d.Loop.now {
		d.alarm.Reset(deadline - d.Loop.clock())
		d.alarmDeadline = deadline
	}
}
