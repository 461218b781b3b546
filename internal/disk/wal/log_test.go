package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
)

const (
	testDirectory    = "log"
	testSegmentBytes = 8 * blockBytes
)

func getTestOptions(fileSystem vfs.FS) Options {
	return Options{fileSystem: fileSystem, segmentBytes: testSegmentBytes}
}

// openLog returns the log in directory and its records.
func openLog(t rapid.TB, directory string, options Options) (*Log, [][]byte) {
	t.Helper()
	log, err := Open(directory, options)
	if err != nil {
		t.Fatalf("Open: %v", err)
	}
	var records [][]byte
	err = log.Replay(func(record []byte) error {
		records = append(records, bytes.Clone(record))
		return nil
	})
	if err != nil {
		t.Fatalf("Replay: %v", err)
	}
	return log, records
}

func closeLog(t rapid.TB, log *Log) {
	t.Helper()
	if err := log.Close(); err != nil {
		t.Fatalf("Close: %v", err)
	}
}

func readRecords(t rapid.TB, directory string, options Options) [][]byte {
	t.Helper()
	log, records := openLog(t, directory, options)
	closeLog(t, log)
	return records
}

func appendAndWait(log *Log, record []byte) {
	durable := make(chan struct{})
	log.Append(record, func() { close(durable) })
	<-durable
}

// makeRecord returns size random bytes that depend only on seed.
func makeRecord(seed, size int) []byte {
	record := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(record)
	return record
}

func checkRecords(t rapid.TB, actual, expected [][]byte) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("log holds %d records %.4x, expected %d records %.4x", len(actual), actual, len(expected), expected)
	}
}

func TestRecordsSurviveReopenOnDisk(t *testing.T) {
	directory := t.TempDir()
	var expected [][]byte
	var position uint64
	for _, size := range []int{0, 1, blockBytes - groupHeaderBytes - 2, 64 << 20} {
		log, records := openLog(t, directory, Options{})
		checkRecords(t, records, expected)
		if log.GetPosition() < position {
			t.Errorf("position is %d after reopening, expected at least %d", log.GetPosition(), position)
		}
		position = log.GetPosition() + uint64(size)
		expected = append(expected, makeRecord(size, size))
		log.Append(expected[len(expected)-1], nil)
		closeLog(t, log)
	}
	checkRecords(t, readRecords(t, directory, Options{}), expected)
}

func TestOpenRejectsLockedDirectory(t *testing.T) {
	directory := t.TempDir()
	log, _ := openLog(t, directory, Options{})
	defer closeLog(t, log)
	if _, err := Open(directory, Options{}); err == nil {
		t.Fatal("second Open succeeded, expected a lock error")
	}
}

func TestReplayReturnsVisitorError(t *testing.T) {
	options := getTestOptions(vfs.NewMem())
	log, _ := openLog(t, testDirectory, options)
	log.Append([]byte("record"), nil)
	closeLog(t, log)
	log, _ = openLog(t, testDirectory, options)
	defer closeLog(t, log)
	expected := errors.New("unknown record type")
	if err := log.Replay(func([]byte) error { return expected }); !errors.Is(err, expected) {
		t.Fatalf("Replay returned %v, expected %v", err, expected)
	}
}

func TestCallbacksFollowLogOrder(t *testing.T) {
	const goroutineCount, recordCount = 8, 300
	options := getTestOptions(vfs.NewMem())
	log, _ := openLog(t, testDirectory, options)
	var acknowledged [][]byte
	var appenders sync.WaitGroup
	for goroutine := range goroutineCount {
		appenders.Go(func() {
			for index := range recordCount {
				record := fmt.Appendf(nil, "%d-%d", goroutine, index)
				log.Append(record, func() { acknowledged = append(acknowledged, record) })
			}
		})
	}
	appenders.Wait()
	closeLog(t, log)
	if len(acknowledged) != goroutineCount*recordCount {
		t.Fatalf("%d records were acknowledged, expected %d", len(acknowledged), goroutineCount*recordCount)
	}
	checkRecords(t, readRecords(t, testDirectory, options), acknowledged)
}

// appendSegments appends records until the log has used segmentCount more
// segments, and returns them.
func appendSegments(log *Log, segmentCount uint64) [][]byte {
	var records [][]byte
	// The writer is idle after appendAndWait, so its fields may be read.
	for lastSequence := log.active.sequence + segmentCount; log.active.sequence < lastSequence; {
		records = append(records, makeRecord(int(log.GetPosition()/blockBytes), blockBytes))
		appendAndWait(log, records[len(records)-1])
	}
	return records
}

func TestTruncateBoundsFilesAndHidesRecycledRecords(t *testing.T) {
	options := getTestOptions(vfs.NewMem())
	log, _ := openLog(t, testDirectory, options)
	var expected [][]byte
	for range 3 {
		records := appendSegments(log, 2*maxSpareCount)
		log.Truncate(log.GetPosition())
		expected = records[len(records)-1:]
		names, err := options.fileSystem.List(testDirectory)
		if index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".extent") }); index >= 0 {
			names = slices.Delete(names, index, index+1)
		}
		// The others are the lock, the trailer file, the active segment and the next one.
		if err != nil || len(names) > maxSpareCount+4 {
			t.Fatalf("directory holds %q (error %v), expected at most %d files", names, err, maxSpareCount+4)
		}
	}
	expected = append(expected, appendSegments(log, 3)...)
	closeLog(t, log)
	checkRecords(t, readRecords(t, testDirectory, options), expected)
}

func TestFailedGroupIsFatalAndNeverAcknowledged(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWriteAt, "sync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			var failsNext atomic.Bool
			memory := vfs.NewMem()
			firstSegmentPath := logDirectory{fileSystem: memory, path: testDirectory}.getPath(firstSequence, segmentSuffix)
			options := getTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind && operation.Path == firstSegmentPath && failsNext.Swap(false) {
					return errorfs.ErrInjected
				}
				return nil
			})))
			fatalErrors := make(chan error)
			options.Fatal = func(err error) { fatalErrors <- err }
			log, _ := openLog(t, testDirectory, options)
			reportAcknowledgement := func() { t.Error("a record was acknowledged after the failure") }

			failsNext.Store(true)
			log.Append([]byte("failed"), reportAcknowledgement)
			if err := <-fatalErrors; !errors.Is(err, errorfs.ErrInjected) {
				t.Errorf("Fatal received %v, expected %v", err, errorfs.ErrInjected)
			}
			log.Append([]byte("later"), reportAcknowledgement)
			if err := log.Close(); !errors.Is(err, errorfs.ErrInjected) {
				t.Errorf("Close returned %v, expected %v", err, errorfs.ErrInjected)
			}
		})
	}
}
