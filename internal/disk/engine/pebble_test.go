package engine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var ingestedSpan = Span{Start: []byte("row"), End: []byte("rox")}

// makeRows returns rowCount keys inside ingestedSpan.
func makeRows(rowCount int, value string) model {
	rows := model{}
	for index := range rowCount {
		rows[fmt.Sprintf("row%03d", index)] = strings.Repeat(value, 20)
	}
	return rows
}

func commitRows(engine Engine, rows model) {
	batch := engine.NewBatch()
	for key, value := range rows {
		batch.Set([]byte(key), []byte(value))
	}
	batch.Commit()
}

func stageRows(t *testing.T, engine Engine, rows model) Ingestion {
	ingestion := engine.NewIngestion([]Span{ingestedSpan})
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if err := ingestion.Add([]byte(key), []byte(rows[key])); err != nil {
			t.Fatalf("Add(%q): %v", key, err)
		}
	}
	return ingestion
}

func listStagedFiles(t *testing.T, engine *Pebble) []string {
	names, err := engine.options.fileSystem.List(engine.stagingDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return names
}

// crashRecorder copies a file system as a power loss would leave it.
type crashRecorder struct {
	fileSystem  vfs.FS
	memory      *vfs.MemFS
	isRecording atomic.Bool
	mutex       sync.Mutex
	images      []*vfs.MemFS
}

func newCrashRecorder() *crashRecorder {
	r := &crashRecorder{memory: vfs.NewCrashableMem()}
	r.fileSystem = errorfs.Wrap(r.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if r.isRecording.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for range 3 {
				r.images = append(r.images, cloneAfterCrash(r.memory, uint64(len(r.images))))
			}
		}
		return nil
	}))
	return r
}

// recordImages returns images from before each write of work, and one from after it.
func (r *crashRecorder) recordImages(work func()) []*vfs.MemFS {
	r.isRecording.Store(true)
	work()
	r.isRecording.Store(false)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append(slices.Clone(r.images), cloneAfterCrash(r.memory, 0))
}

func TestIngestionIsAtomicAtEveryCrashPoint(t *testing.T) {
	recorder := newCrashRecorder()
	engine := openTestPebble(t, recorder.fileSystem)
	flushed, ingested := makeRows(20, "old"), makeRows(10, "new")
	commitRows(engine, flushed)
	engine.Flush()
	// Pebble would not flush this batch by itself, as it is outside the span.
	earlierBatch := model{"applied": "1"}
	commitRows(engine, earlierBatch)
	ingestion := stageRows(t, engine, ingested)
	if names := listStagedFiles(t, engine); len(names) < 2 {
		t.Fatalf("staged files are %q, expected several", names)
	}
	images := recorder.recordImages(ingestion.Commit)
	closeTestPebble(t, engine)

	versions := []model{flushed, maps.Clone(flushed), ingested}
	maps.Copy(versions[1], earlierBatch)
	maps.Copy(versions[2], earlierBatch)
	for index, image := range images {
		recovered := openTestPebble(t, image)
		actual := readRows(t, recovered.NewIterator(fullSpan))
		if index == len(images)-1 {
			versions = versions[2:]
		}
		if !slices.ContainsFunc(versions, func(version model) bool { return maps.Equal(version, actual) }) {
			t.Errorf("crash %d of %d left %.3q, expected one of %.3q", index, len(images), actual, versions)
		}
		if names := listStagedFiles(t, recovered); len(names) > 0 {
			t.Errorf("crash %d left staged files %q after reopening", index, names)
		}
		closeTestPebble(t, recovered)
	}
}

func TestIngestionLeavesNoStagedFiles(t *testing.T) {
	engine := openTestPebble(t, vfs.NewMem())
	defer closeTestPebble(t, engine)
	stageRows(t, engine, makeRows(10, "a")).Discard()
	stageRows(t, engine, makeRows(10, "b")).Commit()
	if names := listStagedFiles(t, engine); len(names) > 0 {
		t.Fatalf("staged files are %q, expected none", names)
	}
}

func TestIngestionRunsConcurrentlyWithReadsAndWrites(t *testing.T) {
	engine := openTestPebble(t, vfs.NewMem())
	defer closeTestPebble(t, engine)
	versions := []model{makeRows(10, "a"), makeRows(5, "b")}
	commitRows(engine, versions[0])
	var isDone atomic.Bool
	var workers sync.WaitGroup
	workers.Go(func() {
		for counter := 0; !isDone.Load(); counter++ {
			expected := fmt.Sprint(counter)
			commitRows(engine, model{"counter": expected})
			if counter%16 == 0 {
				engine.Flush()
			}
			if actual, _ := engine.Get([]byte("counter")); string(actual) != expected {
				t.Errorf("counter is %q, expected %q", actual, expected)
			}
			actual := readRows(t, engine.NewIterator(ingestedSpan))
			if !maps.Equal(actual, versions[0]) && !maps.Equal(actual, versions[1]) {
				t.Errorf("read %.3q during an ingestion, expected one of %.3q", actual, versions)
			}
		}
	})
	for index := range 30 {
		stageRows(t, engine, versions[index%2]).Commit()
	}
	isDone.Store(true)
	workers.Wait()
}

func waitForBacklog(t *testing.T, engine Engine, expected bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); engine.IsBacklogged() != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("IsBacklogged() = %t, expected %t", !expected, expected)
		}
	}
}

func TestBlockedFlushReportsBacklogWithoutBlockingWrites(t *testing.T) {
	flushBlocked, diskResumed := make(chan struct{}), make(chan struct{})
	reportFlushBlocked := sync.OnceFunc(func() { close(flushBlocked) })
	engine := openTestPebble(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			reportFlushBlocked()
			<-diskResumed
		}
		return nil
	})))
	defer closeTestPebble(t, engine)
	commitRows(engine, model{"key": "value"})
	var flusher sync.WaitGroup
	flusher.Go(engine.Flush)
	<-flushBlocked
	waitForBacklog(t, engine, false)

	value := strings.Repeat("v", 1<<20)
	for index := range 3 * minMemtableBytes / len(value) {
		commitRows(engine, model{fmt.Sprint(index): value})
	}
	waitForBacklog(t, engine, true)
	close(diskResumed)
	flusher.Wait()
	waitForBacklog(t, engine, false)
}

func TestBlockedCompactionReportsBacklog(t *testing.T) {
	diskResumed := make(chan struct{})
	engine := openTestPebble(t, blockedCompactionFileSystem{vfs.NewMem(), diskResumed})
	defer closeTestPebble(t, engine)
	// The first table moves to a lower level without being read.
	for range 2 * backlogSublevelCount {
		commitRows(engine, makeRows(2, "value"))
		engine.Flush()
	}
	waitForBacklog(t, engine, true)
	close(diskResumed)
	waitForBacklog(t, engine, false)
}

func TestFailedIngestionCallsFatal(t *testing.T) {
	var fatalError error
	engine, err := OpenPebble("engine", PebbleOptions{
		Logger: slog.New(slog.DiscardHandler),
		Fatal:  func(err error) { fatalError = err },
		fileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, stagingDirectoryName) {
				return errorfs.ErrInjected
			}
			return nil
		})),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer closeTestPebble(t, engine)
	defer func() {
		if recover() == nil || !errors.Is(fatalError, errorfs.ErrInjected) {
			t.Errorf("Fatal received %v, expected %v and then a panic", fatalError, errorfs.ErrInjected)
		}
	}()
	engine.NewIngestion([]Span{ingestedSpan}).Commit()
}

func TestCloseFlushesToDiskAndSizeIsEstimated(t *testing.T) {
	const valueCount, valueBytes = 64, 64 << 10
	directory := t.TempDir()
	engine := openDiskPebble(t, directory)
	value := makeRandomBytes(valueBytes)
	for index := range valueCount {
		commitRows(engine, model{fmt.Sprintf("row%03d", index): string(value)})
	}
	closeTestPebble(t, engine)

	engine = openDiskPebble(t, directory)
	defer closeTestPebble(t, engine)
	if actual, _ := engine.Get([]byte("row007")); !bytes.Equal(actual, value) {
		t.Errorf("Get returned %d bytes %.8x, expected %d bytes %.8x", len(actual), actual, len(value), value)
	}
	const expectedSize = valueCount * valueBytes
	if size := engine.EstimateSize(ingestedSpan); size < expectedSize/2 || size > expectedSize*2 {
		t.Errorf("EstimateSize = %d, expected about %d", size, expectedSize)
	}
	if size := engine.EstimateSize(Span{Start: []byte("a"), End: []byte("b")}); size != 0 {
		t.Errorf("EstimateSize of a span without keys = %d, expected 0", size)
	}
}

func TestMemtablesDoNotDisplaceTheBlockCache(t *testing.T) {
	engine, err := OpenPebble("engine", PebbleOptions{CacheBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler), fileSystem: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer closeTestPebble(t, engine)
	commitRows(engine, makeRows(100, "v"))
	// Memtables start small, and double until they have their full size.
	filler := model{"filler": strings.Repeat("f", 64<<10)}
	for range 4 * minMemtableBytes / len(filler["filler"]) {
		commitRows(engine, filler)
	}
	if err := engine.database.Compact(t.Context(), nil, []byte("z"), false); err != nil {
		t.Fatal(err)
	}
	engine.readThroughBlockCache([]byte("row007"))
	hitCount := engine.database.Metrics().BlockCache.Hits
	engine.readThroughBlockCache([]byte("row007"))
	const expectedCount = 2 // The index and the row's block. The last level's filter is not read.
	if actual := engine.database.Metrics().BlockCache.Hits - hitCount; actual < expectedCount {
		t.Errorf("a repeated read had %d cache hits, expected at least %d", actual, expectedCount)
	}
}
