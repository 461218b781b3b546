package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// DiskImage is the content of a node's disk.
type DiskImage struct {
	Engine  *engine.Memory
	records []logRecord
	// syncedPosition is the end of the durable records.
	syncedPosition uint64
	// endPosition is the position of the next record.
	endPosition uint64
	// processes is the saved processepoch.Table.
	processes []byte
	// Files holds the retained log, by file ID.
	Files map[uint64][]byte
	// Evidence is what a start finds outside the log. An image without it stands for a snapshot of the volume.
	Evidence nodeenv.DiskEvidence
	// lastSyncPosition is the start of the records that the last sync made durable.
	lastSyncPosition uint64
	// Acknowledged is no content of the disk, but what a start from it must restore.
	Acknowledged Acknowledgements
}

type logRecord struct {
	position uint64
	data     []byte
}

func NewDiskImage() *DiskImage {
	return &DiskImage{Engine: engine.NewMemory(), Files: map[uint64][]byte{}, Acknowledged: Acknowledgements{}}
}

// countRecordsBefore returns the number of records that start before position.
func (d *DiskImage) countRecordsBefore(position uint64) int {
	count := len(d.records)
	for count > 0 && d.records[count-1].position >= position {
		count--
	}
	return count
}

// DrawCrashImage returns an image that a crash at this instant can leave. The
// log and the engine each lose none, some or all of their volatile suffix.
func (d *DiskImage) DrawCrashImage(s *Scheduler) *DiskImage {
	syncedCount := d.countRecordsBefore(d.syncedPosition)
	recordCount := DrawElement(s, syncedCount, s.DrawInt(syncedCount, len(d.records)), len(d.records))
	image := &DiskImage{
		records:          slices.Clone(d.records[:recordCount]),
		syncedPosition:   d.endPosition,
		endPosition:      d.endPosition,
		processes:        d.processes,
		Evidence:         d.Evidence,
		lastSyncPosition: d.endPosition,
		Files:            maps.Clone(d.Files),
		Acknowledged:     Acknowledgements{},
	}
	if s.DrawBool(0.25) {
		image.Engine = d.Engine.Clone()
		image.Engine.Flush()
	} else {
		image.Engine = d.Engine.Crash(DrawElement(s, 0, s.Random.Uint64(), s.Random.Uint64()))
	}
	return image
}

// CrashWithDamagedTail cuts the power, and damages the log's last synced write, which the next start drops.
func (m *Machine) CrashWithDamagedTail() {
	position := m.Image.lastSyncPosition
	// An engine that had flushed those entries would keep them.
	durableEngine := m.Image.Engine.Crash(0)
	m.CrashProcess(CrashPowerLoss)
	m.Image.records, m.Image.Engine = m.Image.records[:m.Image.countRecordsBefore(position)], durableEngine
	m.Image.Evidence.HasDroppedTail = true
	clear(m.Image.Acknowledged)
}

// DiskState is the condition of a node's disk, which outlasts a restart.
type DiskState struct {
	// latency is the mean duration of a sync or a background job.
	latency time.Duration
	// Slowdown is added to latency while the disk is slow.
	Slowdown time.Duration
	// No operation completes before StallEnd.
	StallEnd time.Duration
	// A full disk is exhausted, unless it HasReserve.
	IsFull, HasReserve bool
	// IsBacklogged makes the engine report that its flushes are behind.
	IsBacklogged bool
}

// scheduleDiskOperation runs complete once an operation that starts now has ended.
func (p *Process) scheduleDiskOperation(complete func()) {
	const stallPollInterval = 50 * time.Millisecond
	disk := &p.machine.Disk
	latency := disk.latency + disk.Slowdown
	var poll func()
	poll = func() {
		if p.Now < disk.StallEnd {
			p.scheduleCallback(min(disk.StallEnd-p.Now, stallPollInterval), poll)
			return
		}
		complete()
	}
	p.scheduleCallback(p.DrawDuration(latency/2, latency*3/2), poll)
}

// simulatedLog implements env.Log with group commit.
type simulatedLog struct {
	process *Process
	image   *DiskImage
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
	if l.process.HasExited {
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
		l.process.writeTrace("n%d synced %d records", l.process.machine.ID, len(callbacks))
		l.image.lastSyncPosition = l.image.syncedPosition
		l.image.syncedPosition, l.isSyncing = position, false
		records := decodeLogRecords(batches)
		l.image.Acknowledged.observeSync(records)
		l.process.machine.observeSyncedIndexes(records)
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
	count = DrawElement(l.process.Scheduler, count, l.process.DrawInt(0, count))
	l.image.records = l.image.records[count:]
	l.process.Counters["log_records_truncated"] += uint64(count)
	l.process.writeTrace("n%d truncated %d records", l.process.machine.ID, count)
}

// simulatedEngine adds the disk's condition and crash points to an engine.
type simulatedEngine struct {
	*engine.Memory
	process *Process
}

func (e simulatedEngine) IsBacklogged() bool {
	disk := &e.process.machine.Disk
	return disk.IsBacklogged || e.process.Now < disk.StallEnd
}

func (e simulatedEngine) EstimateSize(span engine.Span) uint64 {
	e.process.EstimateCount++
	return e.Memory.EstimateSize(span)
}

func (e simulatedEngine) Flush() {
	e.Memory.Flush()
	e.process.writeTrace("n%d flushed its engine", e.process.machine.ID)
	e.process.observeLocalStep(stepEngineFlush)
}

func (e simulatedEngine) NewSnapshot() engine.Snapshot {
	e.process.ViewCount++
	return simulatedSnapshot{e.Memory.NewSnapshot(), e.process}
}

type simulatedSnapshot struct {
	engine.Snapshot
	process *Process
}

func (s simulatedSnapshot) Close() {
	s.process.ViewCount--
	s.Snapshot.Close()
}

func (e simulatedEngine) NewIngestion(spans []engine.Span) engine.Ingestion {
	return simulatedIngestion{e.Memory.NewIngestion(spans), e.process}
}

type simulatedIngestion struct {
	engine.Ingestion
	process *Process
}

func (i simulatedIngestion) Commit() {
	i.process.observeLocalStep(StepBeforeIngestion)
	i.Ingestion.Commit()
	i.process.writeTrace("n%d ingested a snapshot", i.process.machine.ID)
	i.process.observeLocalStep(StepAfterIngestion)
}

func (d *DiskState) getState() api.DiskState {
	switch {
	case !d.IsFull:
		return api.DiskState_DISK_STATE_NORMAL
	case d.HasReserve:
		return api.DiskState_DISK_STATE_FULL
	}
	return api.DiskState_DISK_STATE_EXHAUSTED
}
