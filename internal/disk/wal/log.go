package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/poller"
	"github.com/handoffdb/handoffdb/internal/disk/syncmarker"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// maxRetainedBufferBytes is the largest group buffer that is reused, so that a
// burst does not pin its memory.
const maxRetainedBufferBytes = 8 << 20

// A write without space is repeated for about 2 s, in which the file system frees the deleted reserve.
const noSpaceRetryCount, noSpaceRetryDelay = 20, 100 * time.Millisecond

// Options configures Open. The zero value is valid.
type Options struct {
	// Fatal receives a failed write or sync, on any goroutine, and should end
	// the process. If it returns after a group has failed, no later record is
	// acknowledged. The default panics.
	Fatal func(error)
	// HandleNoSpace, if set, is told when a write or a new segment does not fit on the disk.
	// The log tries again, and extends the current segment while it lacks the next.
	HandleNoSpace func(error)
	// HandleTail, if set, is told how the log ends, after all checks and before Open changes a file.
	// It must save what has to outlast a crash, since Open then overwrites the tail. Its error fails Open.
	HandleTail func(Tail) error
	// MustExist makes Open return ErrIncomplete instead of starting a new log, and refuse a
	// segment that is shorter than it was created.
	MustExist bool
	// MustBeWhole makes it return ErrIncomplete if the oldest or newest segment is missing. It must
	// not be set while a build of format version 1, which records no extent, may have used the log.
	MustBeWhole bool
	// MustBeEmpty makes it return ErrNotEmpty if the log has a record.
	MustBeEmpty bool
	// SyncMarker, if set, follows the sequence number and the position at which the log ends.
	// Open refuses a log that ends before it.
	SyncMarker *syncmarker.Marker
	// TruncationBytes is about how much one Truncate frees, which the log keeps for reuse.
	// Below 128 MiB, it also makes the segments smaller.
	TruncationBytes int

	// Tests replace these.
	fileSystem       vfs.FS
	segmentBytes     int
	trailerSyncDelay time.Duration
	waiter           writerWaiter
}

// writerWaiter is a *poller.Waiter, except in tests with a fake clock.
type writerWaiter interface {
	Run(body func())
	JoinPoller(p *poller.Poller)
	Signal()
	SignalAfter(delay time.Duration)
	WaitUntil(isDone func() bool)
	Close() error
}

func (o Options) applyDefaults() Options {
	if o.Fatal == nil {
		o.Fatal = func(err error) { panic(err) }
	}
	if o.HandleNoSpace == nil {
		o.HandleNoSpace = func(error) {}
	}
	if o.HandleTail == nil {
		o.HandleTail = func(Tail) error { return nil }
	}
	o.trailerSyncDelay = cmp.Or(o.trailerSyncDelay, defaultTrailerSyncDelay)
	o.fileSystem = cmp.Or(o.fileSystem, volume.FileSystem)
	o.segmentBytes = cmp.Or(o.segmentBytes, getSegmentBytes(o.TruncationBytes))
	return o
}

// Log implements env.Log.
type Log struct {
	options   Options
	directory logDirectory
	lock      io.Closer
	extent    extentFile
	// recoveredSequences lists the segments that Replay reads.
	recoveredSequences []uint64
	// replayPosition is that of their first group.
	replayPosition uint64

	// active, writeError and the trailer belong to the writer goroutine.
	active      *openSegment
	writeError  error
	trailer     []byte
	hasTrailer  bool
	trailerFile vfs.File
	// trailerSyncTime is when an idle log syncs its trailer. It is zero if that is not needed.
	trailerSyncTime time.Time
	// waiter suspends the writer. It is signaled under the mutex, while isWriterWaiting is set.
	waiter writerWaiter
	// position is the end of the last durable group.
	position atomic.Uint64

	mutex           sync.Mutex
	isWriterWaiting bool
	pending         pendingGroup
	// isClosed is set by Close and by a failed group.
	isClosed bool
	// fullSegments are the segments before the one with the latest durable
	// group. That one is never dropped, as it records the position.
	fullSegments []segment
	// syncedSequence is the sequence number of the segment with the latest durable group.
	syncedSequence uint64

	// markerMutex serializes the changes to Options.SyncMarker.
	markerMutex sync.Mutex
	// truncateMutex orders the removal of segments and the sends to spares.
	truncateMutex sync.Mutex
	// spares holds the sequence numbers of the files that await reuse.
	spares      chan uint64
	nextSegment chan *openSegment
	stop        chan struct{}
	goroutines  sync.WaitGroup
}

var _ env.Log = (*Log)(nil)

// pendingGroup is the records that wait for one sync.
type pendingGroup struct {
	data []byte
	// callbacks has one element per record.
	callbacks []func()
}

// Open opens or creates the log in directory, and locks it against other
// processes. Damaged files cause a *CorruptionError. A refusal changes no file.
func Open(directory string, options Options) (*Log, error) {
	options = options.applyDefaults()
	l := &Log{
		options:     options,
		directory:   logDirectory{fileSystem: options.fileSystem, path: directory},
		pending:     pendingGroup{data: startGroup(nil)},
		spares:      make(chan uint64, max(maxSpareCount, options.TruncationBytes/options.segmentBytes+1)),
		nextSegment: make(chan *openSegment),
		stop:        make(chan struct{}),
	}
	l.extent.directory = l.directory
	_, err := options.fileSystem.Stat(directory)
	if options.MustExist && errors.Is(err, fs.ErrNotExist) {
		return nil, wrapError("open "+directory, fmt.Errorf("%w: the directory does not exist", ErrIncomplete))
	}
	if l.lock, err = l.directory.createAndLock(); err != nil {
		return nil, wrapError("open "+directory, err)
	}
	if l.waiter = options.waiter; l.waiter == nil {
		waiter, err := poller.NewWaiter()
		if err != nil {
			return nil, wrapError("open "+directory, errors.Join(err, l.lock.Close()))
		}
		if l.waiter = waiter; options.fileSystem == volume.FileSystem {
			l.directory.direct = newDirectWriter(waiter)
		}
	}
	if err := l.recoverSegments(); err != nil {
		return nil, wrapError("open "+directory, errors.Join(err, l.releaseResources()))
	}
	if l.trailerFile, err = l.directory.openTrailerFile(); err != nil {
		return nil, wrapError("open "+directory, errors.Join(err, l.active.close(), l.releaseResources()))
	}
	l.syncedSequence = l.active.sequence
	nextSequence, openedEnd := l.active.sequence+1, l.getSyncedEnd()
	l.goroutines.Go(func() { l.updateMarker(openedEnd) })
	l.goroutines.Go(func() { l.prepareSegments(nextSequence) })
	l.goroutines.Go(func() { l.waiter.Run(l.runWriter) })
	return l, nil
}

func wrapError(operation string, err error) error {
	return fmt.Errorf("write-ahead log: %s: %w", operation, err)
}

// Append implements env.Log. The callback may be nil. After Close, the record
// is dropped and the callback is not called.
func (l *Log) Append(record []byte, done func()) {
	l.mutex.Lock()
	if !l.isClosed {
		l.pending.data = appendRecord(l.pending.data, record)
		l.pending.callbacks = append(l.pending.callbacks, done)
		l.wakeWriterLocked()
	}
	l.mutex.Unlock()
}

// JoinPoller lets the workers of p run the writer, unless each of its syncs would block one. p must outlast Close.
func (l *Log) JoinPoller(p *poller.Poller) {
	if l.directory.direct != nil {
		l.waiter.JoinPoller(p)
	}
}

// GetPosition implements env.Log. Positions include the padding of each sync to
// 4 KiB, so they measure disk usage, and they continue across restarts.
func (l *Log) GetPosition() uint64 {
	return l.position.Load()
}

// Close makes the appended records durable and releases the directory. It must
// be called once.
func (l *Log) Close() error {
	l.markClosed()
	close(l.stop)
	l.goroutines.Wait()
	l.truncateMutex.Lock()
	defer l.truncateMutex.Unlock()
	if l.writeError == nil {
		// An empty group lets Open tell damage in the last one from a torn write.
		_, l.writeError = l.writeGroup(startGroup(nil))
	}
	if l.writeError == nil {
		l.writeError = l.advanceMarker()
	}
	return errors.Join(l.writeError, l.active.close(), l.releaseResources())
}

func (l *Log) releaseResources() (err error) {
	if l.trailerFile != nil {
		err = l.trailerFile.Close()
	}
	if l.directory.direct != nil {
		err = errors.Join(err, l.directory.direct.close())
	}
	return errors.Join(err, l.waiter.Close(), l.lock.Close())
}

func (l *Log) markClosed() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.wakeWriterLocked()
}

func (l *Log) wakeWriterLocked() {
	if l.isWriterWaiting {
		l.isWriterWaiting = false
		l.waiter.Signal()
	}
}

// checkForWork reports whether the writer has work, and otherwise requests a signal.
func (l *Log) checkForWork() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWriterWaiting = len(l.pending.callbacks) == 0 && !l.isClosed && (l.trailerSyncTime.IsZero() || time.Until(l.trailerSyncTime) > 0)
	return !l.isWriterWaiting
}

// runWriter commits groups until the log is closed or a write fails.
func (l *Log) runWriter() {
	checkForWork := l.checkForWork
	var group pendingGroup
	for {
		l.waiter.WaitUntil(checkForWork)
		var isClosed bool
		switch group, isClosed = l.exchangeGroup(group); {
		case len(group.callbacks) > 0:
			if group.data, l.writeError = l.writeGroup(group.data); l.writeError == nil {
				l.writeError = l.recordSync()
			}
		case isClosed:
			return
		default:
			l.trailerSyncTime, l.writeError = time.Time{}, l.syncTrailer()
		}
		if l.writeError != nil {
			l.markClosed()
			l.options.Fatal(wrapError("append", l.writeError))
			return
		}
		for _, done := range group.callbacks {
			if done != nil {
				done()
			}
		}
	}
}

// exchangeGroup returns the pending records, leaving the buffers of
// previous for the next ones. The group is empty once the log is closed, or if the trailer's sync is due.
func (l *Log) exchangeGroup(previous pendingGroup) (group pendingGroup, isClosed bool) {
	if cap(previous.data) > maxRetainedBufferBytes {
		previous.data = nil
	}
	clear(previous.callbacks)
	empty := pendingGroup{data: startGroup(previous.data), callbacks: previous.callbacks[:0]}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	group, l.pending = l.pending, empty
	return group, l.isClosed
}

// writeGroup makes group durable at the end of the log, and returns its buffer.
func (l *Log) writeGroup(group []byte) ([]byte, error) {
	previous := l.active
	// The last block is left to the trailer.
	if previous.hasGroups() && previous.endOffset+len(group)+blockBytes > previous.capacity {
		select {
		case next := <-l.nextSegment:
			// The trailer may have reached the disk, so the next segment cannot reuse its position.
			if l.hasTrailer {
				l.trailer[groupHeaderBytes] = continuationFlag
				if err := l.writeWithReserve(previous.appendGroup, l.trailer); err != nil {
					return nil, errors.Join(err, next.close())
				}
			}
			l.active, next.endPosition = next, previous.endPosition
		default:
			// Extending the file is faster than waiting for the next one.
		}
	}
	active := l.active
	group, l.hasTrailer = finishGroup(group, active.salt, active.endPosition), false
	if err := l.writeWithReserve(active.appendGroup, group); err != nil {
		return nil, err
	}
	l.position.Store(active.endPosition)
	if active == previous {
		return group, nil
	}
	l.mutex.Lock()
	l.fullSegments, l.syncedSequence = append(l.fullSegments, previous.segment), active.sequence
	l.mutex.Unlock()
	return group, previous.close()
}

// writeWithReserve calls write, which must write and sync all of group each time. Even an
// overwrite needs space on a file system with copy-on-write.
func (l *Log) writeWithReserve(write func([]byte) error, group []byte) error {
	err := write(group)
	for retryCount := 0; err != nil && retryCount < noSpaceRetryCount && volume.IsOutOfSpace(err); retryCount++ {
		l.options.HandleNoSpace(wrapError("append", err))
		time.Sleep(noSpaceRetryDelay)
		err = write(group)
	}
	return err
}
