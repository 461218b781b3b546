package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// diskImage is the content of a node's disk.
type diskImage struct {
	engine  *engine.Memory
	records []logRecord
	// syncedPosition is the end of the durable records.
	syncedPosition uint64
	// endPosition is the position of the next record.
	endPosition uint64
	// processes is the saved fence.Table.
	processes []byte
	// files holds the retained log, by file ID.
	files map[uint64][]byte
	// acknowledged is no content of the disk, but what a start from it must restore.
	acknowledged acknowledgements
}

type logRecord struct {
	position uint64
	data     []byte
}

func newDiskImage() *diskImage {
	return &diskImage{engine: engine.NewMemory(), files: map[uint64][]byte{}, acknowledged: acknowledgements{}}
}

// countRecordsBefore returns the number of records that start before position.
func (d *diskImage) countRecordsBefore(position uint64) int {
	count := len(d.records)
	for count > 0 && d.records[count-1].position >= position {
		count--
	}
	return count
}

// drawCrashImage returns an image that a crash at this instant can leave. The
// log and the engine each lose none, some or all of their volatile suffix.
func (d *diskImage) drawCrashImage(s *scheduler) *diskImage {
	syncedCount := d.countRecordsBefore(d.syncedPosition)
	recordCount := drawElement(s, syncedCount, s.drawInt(syncedCount, len(d.records)), len(d.records))
	image := &diskImage{
		records:        slices.Clone(d.records[:recordCount]),
		syncedPosition: d.endPosition,
		endPosition:    d.endPosition,
		processes:      d.processes,
		files:          maps.Clone(d.files),
		acknowledged:   acknowledgements{},
	}
	if s.drawBool(0.25) {
		image.engine = d.engine.Clone()
		image.engine.Flush()
	} else {
		image.engine = d.engine.Crash(drawElement(s, 0, s.random.Uint64(), s.random.Uint64()))
	}
	return image
}

// diskState is the condition of a node's disk, which outlasts a restart.
type diskState struct {
	// latency is the mean duration of a sync or a background job.
	latency time.Duration
	// slowdown is added to latency while the disk is slow.
	slowdown time.Duration
	// No operation completes before stallEnd.
	stallEnd time.Duration
	// A full disk is exhausted, unless it hasReserve.
	isFull, hasReserve bool
	// isBacklogged makes the engine report that its flushes are behind.
	isBacklogged bool
}

// scheduleDiskOperation runs complete once an operation that starts now has ended.
func (p *process) scheduleDiskOperation(complete func()) {
	const stallPollInterval = 50 * time.Millisecond
	disk := &p.machine.disk
	latency := disk.latency + disk.slowdown
	var poll func()
	poll = func() {
		if p.now < disk.stallEnd {
			p.scheduleCallback(min(disk.stallEnd-p.now, stallPollInterval), poll)
			return
		}
		complete()
	}
	p.scheduleCallback(p.drawDuration(latency/2, latency*3/2), poll)
}

// simulatedLog implements env.Log with group commit.
type simulatedLog struct {
	process *process
	image   *diskImage
	// waiting holds the callbacks of the records that the next sync covers.
	waiting   []func()
	isSyncing bool
}

func (l *simulatedLog) Replay(visit func(record []byte) error) error {
	for _, record := range l.image.records {
		// Clearing the copy exposes a visitor that retains it.
		data := bytes.Clone(record.data)
		if err := visit(data); err != nil {
			return err
		}
		clear(data)
	}
	return nil
}

func (l *simulatedLog) Append(record []byte, done func()) {
	const headerBytes = 8
	if l.process.hasExited {
		return
	}
	l.process.chargeCPU(messageCost, len(record))
	l.image.records = append(l.image.records, logRecord{l.image.endPosition, bytes.Clone(record)})
	l.image.endPosition += uint64(headerBytes + len(record))
	l.waiting = append(l.waiting, done)
	l.startSync()
	l.process.observeLogRecord(record)
}

func (l *simulatedLog) startSync() {
	if l.isSyncing || len(l.waiting) == 0 {
		return
	}
	callbacks, position := l.waiting, l.image.endPosition
	batches := l.image.records[len(l.image.records)-len(callbacks):]
	l.waiting, l.isSyncing = nil, true
	l.process.scheduleDiskOperation(func() {
		l.process.writeTrace("n%d synced %d records", l.process.machine.id, len(callbacks))
		l.image.syncedPosition, l.isSyncing = position, false
		l.image.acknowledged.observeSync(batches)
		for _, done := range callbacks {
			done()
		}
		l.startSync()
	})
}

func (l *simulatedLog) GetReplayPosition() uint64 {
	if len(l.image.records) == 0 {
		return l.image.endPosition
	}
	return l.image.records[0].position
}

func (l *simulatedLog) GetPosition() uint64 { return l.image.endPosition }

func (l *simulatedLog) Truncate(position uint64) {
	count := l.image.countRecordsBefore(min(position, l.image.syncedPosition))
	count = drawElement(l.process.scheduler, count, l.process.drawInt(0, count))
	l.image.records = l.image.records[count:]
	l.process.counters["log_records_truncated"] += uint64(count)
	l.process.writeTrace("n%d truncated %d records", l.process.machine.id, count)
}

// simulatedEngine adds the disk's condition and crash points to an engine.
type simulatedEngine struct {
	*engine.Memory
	process *process
}

func (e simulatedEngine) IsBacklogged() bool {
	disk := &e.process.machine.disk
	return disk.isBacklogged || e.process.now < disk.stallEnd
}

func (e simulatedEngine) EstimateSize(span engine.Span) uint64 {
	e.process.estimateCount++
	return e.Memory.EstimateSize(span)
}

func (e simulatedEngine) Flush() {
	e.Memory.Flush()
	e.process.writeTrace("n%d flushed its engine", e.process.machine.id)
	e.process.observeLocalStep(stepEngineFlush)
}

func (e simulatedEngine) NewSnapshot() engine.Snapshot {
	e.process.viewCount++
	return simulatedSnapshot{e.Memory.NewSnapshot(), e.process}
}

type simulatedSnapshot struct {
	engine.Snapshot
	process *process
}

func (s simulatedSnapshot) Close() {
	s.process.viewCount--
	s.Snapshot.Close()
}

func (e simulatedEngine) NewIngestion(spans []engine.Span) engine.Ingestion {
	return simulatedIngestion{e.Memory.NewIngestion(spans), e.process}
}

type simulatedIngestion struct {
	engine.Ingestion
	process *process
}

func (i simulatedIngestion) Commit() {
	i.process.observeLocalStep(stepBeforeIngestion)
	i.Ingestion.Commit()
	i.process.writeTrace("n%d ingested a snapshot", i.process.machine.id)
	i.process.observeLocalStep(stepAfterIngestion)
}

func (d *diskState) getState() api.DiskState {
	switch {
	case !d.isFull:
		return api.DiskState_DISK_STATE_NORMAL
	case d.hasReserve:
		return api.DiskState_DISK_STATE_FULL
	}
	return api.DiskState_DISK_STATE_EXHAUSTED
}
