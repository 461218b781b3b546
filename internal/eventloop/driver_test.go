package eventloop

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// blockingWriter has at most one queued record, whose write lasts until release is closed.
type blockingWriter struct {
	queued  chan func()
	started chan struct{}
	release chan struct{}
}

func (w *blockingWriter) WriteQueued(synced func()) {
	select {
	case done := <-w.queued:
		close(w.started)
		<-w.release
		synced()
		done()
	default:
	}
}

func (w *blockingWriter) WakeWriter() { go w.WriteQueued(func() {}) }

func startDriver() (*Loop, *blockingWriter) {
	writer := &blockingWriter{make(chan func(), 1), make(chan struct{}), make(chan struct{})}
	startTime := time.Now()
	driver := NewDriver(func() time.Duration { return time.Since(startTime) }, writer)
	driver.Start()
	return driver.Loop, writer
}

func waitForClose(t *testing.T, event string, done <-chan struct{}) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatalf("timed out waiting for %s", event)
	}
}

func TestDriverWakesForCallbacksAndTimers(t *testing.T) {
	loop, _ := startDriver()
	done := make(chan struct{})
	loop.Post(func() { loop.After(time.Hour, func() {}) })
	loop.Post(func() {
		loop.After(time.Millisecond, func() { loop.After(time.Millisecond, func() { close(done) }) })
	})
	waitForClose(t, "the second timer", done)
}

func TestDriverRunsTurnsDuringBlockedWrite(t *testing.T) {
	loop, writer := startDriver()
	handled, synced := make(chan struct{}), make(chan struct{})
	loop.Post(func() { writer.queued <- func() { loop.Post(func() { close(synced) }) } })
	waitForClose(t, "the start of the write", writer.started)
	loop.Post(func() { loop.After(time.Millisecond, func() { close(handled) }) })
	waitForClose(t, "a timer during the write", handled)
	close(writer.release)
	waitForClose(t, "the callback of the write", synced)
}

func TestDriverRunsOneCallbackAtATimeAndLosesNone(t *testing.T) {
	loop, _ := startDriver()
	var runningCount atomic.Int32
	var posters sync.WaitGroup
	for range 4 {
		posters.Go(func() {
			handled := make(chan struct{}, 1)
			for range 2000 {
				loop.Post(func() {
					if count := runningCount.Add(1); count != 1 {
						t.Errorf("%d callbacks are running, expected 1", count)
					}
					handled <- struct{}{}
					runningCount.Add(-1)
				})
				<-handled
			}
		})
	}
	done := make(chan struct{})
	go func() {
		posters.Wait()
		close(done)
	}()
	waitForClose(t, "all callbacks", done)
}
