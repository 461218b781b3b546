// Package logqueue keeps a stalled reader of a process's log from blocking the code that logs.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 4 << 20
	// writeTimeout is how long a line waits for an idle target, so that it precedes a crash.
	writeTimeout = 5 * time.Millisecond
	flushTimeout = 2 * time.Second
)

// Writer passes lines to its target in order. It drops and counts those that exceed
// maxQueuedBytes. It is safe for concurrent use.
type Writer struct {
	target io.Writer

	mutex                     sync.Mutex
	lines                     [][]byte
	queuedBytes, droppedCount int
	// drained is nil while the target is idle, and is closed when it becomes so.
	drained chan struct{}
}

// NewWriter returns a Writer in front of target.
func NewWriter(target io.Writer) *Writer { return &Writer{target: target} }

// Write queues one line, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	waitForDrain(w.queueLine(line), writeTimeout)
	return len(line), nil
}

// Flush waits until the target has all queued lines, for at most flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	waitForDrain(drained, flushTimeout)
}

// queueLine returns nil if the target is busy with earlier lines.
func (w *Writer) queueLine(line []byte) (drained chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return nil
	}
	w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained != nil {
		return nil
	}
	w.drained = make(chan struct{})
	go w.writeLines()
	return w.drained
}

func (w *Writer) writeLines() {
	for lines, droppedCount := w.takeLines(); lines != nil; lines, droppedCount = w.takeLines() {
		for _, line := range lines {
			_, _ = w.target.Write(line) // A process outlives the reader of its log.
		}
		if droppedCount > 0 {
			slog.New(slog.NewTextHandler(w.target, nil)).Warn("dropped log lines, since their reader was too slow", "line_count", droppedCount)
		}
	}
}

// takeLines empties the queue. If it is empty already, the target becomes idle.
func (w *Writer) takeLines() (lines [][]byte, droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines, droppedCount = w.lines, w.droppedCount
	w.lines, w.queuedBytes, w.droppedCount = nil, 0, 0
	if lines == nil {
		close(w.drained)
		w.drained = nil
	}
	return lines, droppedCount
}

func waitForDrain(drained <-chan struct{}, timeout time.Duration) {
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
