package server

import (
	"math/rand/v2"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/eventloop"
	"github.com/handoffdb/handoffdb/internal/wal"
)

// systemRuntime implements env.Runtime with the operating system.
type systemRuntime struct {
	disk      *diskMonitor
	startTime time.Time
	log       *wal.Log
	drivers   []*eventloop.Driver
}

func newRuntime(disk *diskMonitor, log *wal.Log) *systemRuntime {
	return &systemRuntime{disk: disk, startTime: time.Now(), log: log}
}

// start runs the loops, once the node has created all of them.
func (r *systemRuntime) start() {
	for _, driver := range r.drivers {
		driver.Start()
	}
}

func (r *systemRuntime) NewLoop() *eventloop.Loop {
	driver := eventloop.NewDriver(func() time.Duration { return time.Since(r.startTime) }, r.log)
	r.drivers = append(r.drivers, driver)
	return driver.Loop
}

// loopLog is the env.Log of a node, which appends only on its loops. Their drivers start
// the write at the end of the turn.
type loopLog struct{ *wal.Log }

func (l loopLog) Append(record []byte, done func()) { l.Queue(record, done) }

func (r *systemRuntime) Go(job func()) { go job() }

func (r *systemRuntime) GetWallTime() int64 { return time.Now().UnixNano() }

func (r *systemRuntime) GetRandom() uint64 { return rand.Uint64() }

func (r *systemRuntime) GetDiskState() api.DiskState { return r.disk.getState() }
