package linkproxy

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// maxDelayedBytes is the largest TCP send buffer that Linux allows by default. It
// limits a connection to 4 GB/s at a delay of 1 ms, and to 80 MB/s at 50 ms.
const maxDelayedBytes = 4 << 20

// delayLine writes each chunk of a stream a fixed time after it was read. Later
// chunks are read meanwhile, so the delay does not limit the rate of messages.
type delayLine struct {
	timer       *preciseTimer
	destination io.Writer

	mutex   sync.Mutex
	changed sync.Cond
	chunks  []chunk
	// byteCount includes the chunks that are being written.
	byteCount int
}

type chunk struct {
	content []byte
	dueTime time.Time
	isLast  bool
}

func newDelayLine(timer *preciseTimer, destination io.Writer) *delayLine {
	l := &delayLine{timer: timer, destination: destination}
	l.changed.L = &l.mutex
	return l
}

// appendChunk queues a copy of content, and blocks while the line is full.
func (l *delayLine) appendChunk(content []byte, delay time.Duration, isLast bool) {
	next := chunk{bytes.Clone(content), time.Now().Add(delay), isLast}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chunks = append(l.chunks, next)
	l.byteCount += len(content)
	l.changed.Broadcast()
	for l.byteCount >= maxDelayedBytes {
		l.changed.Wait()
	}
}

// writeChunks returns once the last chunk is due and written.
func (l *delayLine) writeChunks() {
	for isFinished := false; !isFinished; {
		l.timer.sleepUntil(l.waitForChunk())
		var buffers net.Buffers
		byteCount := 0
		for _, due := range l.removeDueChunks() {
			buffers, byteCount, isFinished = append(buffers, due.content), byteCount+len(due.content), due.isLast
		}
		// The opposite direction reads the same error, and ends the connection after
		// the bytes that it still holds.
		_, _ = buffers.WriteTo(l.destination)
		l.mutex.Lock()
		l.byteCount -= byteCount
		l.changed.Broadcast()
		l.mutex.Unlock()
	}
}

// waitForChunk returns the due time of the first chunk.
func (l *delayLine) waitForChunk() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.chunks) == 0 {
		l.changed.Wait()
	}
	return l.chunks[0].dueTime
}

// removeDueChunks returns the first chunk, and those after it that are due.
func (l *delayLine) removeDueChunks() []chunk {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := 1
	for now := time.Now(); count < len(l.chunks) && !l.chunks[count].dueTime.After(now); {
		count++
	}
	due := slices.Clone(l.chunks[:count])
	l.chunks = slices.Delete(l.chunks, 0, count)
	return due
}
