package engine

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// fullSpan contains every key that the tests write.
var fullSpan = Span{Start: []byte{}, End: []byte{0xff}}

// model is the expected content of an engine.
type model map[string]string

func (m model) deleteRange(span Span) {
	maps.DeleteFunc(m, func(key, _ string) bool { return containsKey(span, key) })
}

func containsKey(span Span, key string) bool {
	return key >= string(span.Start) && key < string(span.End)
}

// subject is an engine under test.
type subject struct {
	Engine
	// crash returns the engine found after a power loss.
	crash func(random uint64) subject
	close func()
}

func newMemorySubject(memory *Memory) subject {
	return subject{
		Engine: memory,
		crash:  func(random uint64) subject { return newMemorySubject(memory.Clone().Crash(random)) },
		close:  func() {},
	}
}

// smallTableOptions makes a few rows fill several tables, which a flush ingests.
var smallTableOptions = PebbleOptions{ingestionFileBytes: 200, maxBatchFlushBytes: 100}

func openTestPebble(t rapid.TB, fileSystem vfs.FS) *Pebble {
	options := smallTableOptions
	options.fileSystem = fileSystem
	return openTestPebbleWith(t, options)
}

func openTestPebbleWith(t rapid.TB, options PebbleOptions) *Pebble {
	options.Logger = slog.New(slog.DiscardHandler)
	engine, err := OpenPebble("engine", options)
	if err != nil {
		t.Fatalf("OpenPebble: %v", err)
	}
	return engine
}

func closeTestPebble(t rapid.TB, engine *Pebble) {
	if err := engine.Close(); err != nil {
		t.Fatalf("Close: %v", err)
	}
}

func cloneAfterCrash(fileSystem *vfs.MemFS, random uint64) *vfs.MemFS {
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(random % 3 * 50), RNG: rand.New(rand.NewPCG(random, 0))})
}

func newPebbleSubject(t *rapid.T, fileSystem *vfs.MemFS) subject {
	// The low limits fill memtables, and leave tables without an index in memory or a reader.
	engine := openTestPebbleWith(t, PebbleOptions{
		CacheBytes:         rapid.SampledFrom([]int64{1 << 20, 1 << 20, 400}).Draw(t, "cacheBytes"),
		MemtableBytes:      rapid.SampledFrom([]int{1 << 20, 1 << 10}).Draw(t, "memtableBytes"),
		OpenFileCount:      rapid.SampledFrom([]int{0, 0, minPebbleFileCount + 2}).Draw(t, "openFileCount"),
		maxBatchFlushBytes: rapid.SampledFrom([]int{1, 0}).Draw(t, "maxBatchFlushBytes"),
		ingestionFileBytes: smallTableOptions.ingestionFileBytes,
		fileSystem:         fileSystem,
	})
	return subject{
		Engine: engine,
		crash:  func(random uint64) subject { return newPebbleSubject(t, cloneAfterCrash(fileSystem, random)) },
		close:  func() { closeTestPebble(t, engine) },
	}
}

var keyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b'}), 1, 3)

var valueGenerator = rapid.Custom(func(t *rapid.T) []byte {
	size := rapid.SampledFrom([]int{0, 1, 100, separatedValueBytes}).Draw(t, "size")
	return bytes.Repeat([]byte{rapid.Byte().Draw(t, "content")}, size)
})

// drawSpan also returns empty and inverted spans.
func drawSpan(t *rapid.T) Span {
	boundGenerator := rapid.OneOf(keyGenerator, keyGenerator, rapid.Just([]byte{}))
	return Span{Start: boundGenerator.Draw(t, "start"), End: boundGenerator.Draw(t, "end")}
}

func drawAscendingKeys(t *rapid.T, maximumCount int) [][]byte {
	keys := rapid.SliceOfN(keyGenerator, 0, maximumCount).Draw(t, "keys")
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// readRows consumes and closes iterator.
func readRows(t rapid.TB, iterator Iterator) model {
	defer iterator.Close()
	rows := model{}
	var previousKey string
	for iterator.Next() {
		key := string(iterator.Key())
		if len(rows) > 0 && key <= previousKey {
			t.Fatalf("iterator returned key %q after %q", key, previousKey)
		}
		rows[key], previousKey = string(iterator.Value()), key
	}
	if iterator.Next() {
		t.Fatalf("exhausted iterator returned key %q", iterator.Key())
	}
	return rows
}

func checkIterator(t rapid.TB, iterator Iterator, span Span, content model) {
	expected := maps.Clone(content)
	maps.DeleteFunc(expected, func(key, _ string) bool { return !containsKey(span, key) })
	if actual := readRows(t, iterator); !maps.Equal(actual, expected) {
		t.Fatalf("span %q holds %.8q, expected %.8q", span, actual, expected)
	}
}

func checkDescendingIterator(t rapid.TB, iterator Iterator, span Span, content model) {
	defer iterator.Close()
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(content))) {
		if containsKey(span, key) && (!iterator.Previous() || string(iterator.Key()) != key || string(iterator.Value()) != content[key]) {
			t.Fatalf("descending iterator of span %q does not continue with row %q", span, key)
		}
	}
	for range 2 {
		if iterator.Previous() {
			t.Fatalf("descending iterator of span %q returned the further key %q", span, iterator.Key())
		}
	}
}

func checkReader(t *rapid.T, reader Reader, content model) {
	key := keyGenerator.Draw(t, "key")
	expected, expectedFound := content[string(key)]
	if engine, isEngine := reader.(Engine); isEngine {
		if valueBytes, isCached := engine.Probe(key); isCached && valueBytes != len(expected) {
			t.Fatalf("Probe(%q) = %d bytes, expected %d", key, valueBytes, len(expected))
		}
	}
	value, found := reader.Get(key)
	if found != expectedFound || string(value) != expected {
		t.Fatalf("Get(%q) = %.8q, %t, expected %.8q, %t", key, value, found, expected, expectedFound)
	}
	clear(value)
	for _, span := range []Span{fullSpan, drawSpan(t)} {
		checkIterator(t, reader.NewIterator(span), span, content)
		checkDescendingIterator(t, reader.NewIterator(span), span, content)
	}
}

// conformanceMachine applies random operations to an engine and to a model.
type conformanceMachine struct {
	engine subject
	// versions holds the last content known to be durable, followed by the
	// content after each later batch.
	versions []model
	// viewChecks each verify and close a snapshot or an iterator.
	viewChecks []func(t *rapid.T)
}

func (m *conformanceMachine) getContent() model { return m.versions[len(m.versions)-1] }

func (m *conformanceMachine) Check(t *rapid.T) { checkReader(t, m.engine, m.getContent()) }

func (m *conformanceMachine) CommitBatch(t *rapid.T) {
	batch, content := m.engine.NewBatch(), maps.Clone(m.getContent())
	for range rapid.IntRange(0, 8).Draw(t, "writeCount") {
		switch rapid.IntRange(0, 5).Draw(t, "kind") {
		default:
			key, value := keyGenerator.Draw(t, "key"), valueGenerator.Draw(t, "value")
			batch.Set(key, value)
			content[string(key)] = string(value)
			clear(key)
			clear(value)
		case 4:
			key := keyGenerator.Draw(t, "key")
			batch.Delete(key)
			delete(content, string(key))
		case 5:
			span := drawSpan(t)
			batch.DeleteRange(span)
			content.deleteRange(span)
		}
	}
	batch.Commit()
	m.versions = append(m.versions, content)
}

// CommitBatches makes a memtable merge its runs.
func (m *conformanceMachine) CommitBatches(t *rapid.T) {
	for range rapid.SampledFrom([]int{0, 0, mergedRunCount + 1}).Draw(t, "batchCount") {
		m.CommitBatch(t)
	}
}

func (m *conformanceMachine) Compact(t *rapid.T) {
	if engine, ok := m.engine.Engine.(*Pebble); ok {
		if err := engine.database.Compact(t.Context(), firstKey, append(keyGenerator.Draw(t, "end"), 0), false); err != nil {
			t.Fatalf("Compact: %v", err)
		}
	}
}

func (m *conformanceMachine) Ingest(t *rapid.T) {
	content := maps.Clone(m.getContent())
	var spans []Span
	for bounds := drawAscendingKeys(t, 6); len(bounds) >= 2; bounds = bounds[2:] {
		span := Span{Start: bounds[0], End: bounds[1]}
		spans = append(spans, span)
		content.deleteRange(span)
	}
	ingestion := m.engine.NewIngestion(spans)
	keys := drawAscendingKeys(t, 20)
	for index, key := range keys {
		value := valueGenerator.Draw(t, "value")
		isValid := (index == 0 || !bytes.Equal(key, keys[index-1])) &&
			slices.ContainsFunc(spans, func(span Span) bool { return containsKey(span, string(key)) })
		if err := ingestion.Add(key, value); (err == nil) != isValid {
			t.Fatalf("Add(%q) in spans %q returned %v, expected success = %t", key, spans, err, isValid)
		}
		if isValid {
			content[string(key)] = string(value)
		}
	}
	if rapid.IntRange(0, 3).Draw(t, "outcome") == 3 {
		ingestion.Discard()
		return
	}
	ingestion.Commit()
	m.versions = []model{content}
}

func (m *conformanceMachine) Flush(*rapid.T) {
	m.engine.Flush()
	m.versions = []model{m.getContent()}
}

func (m *conformanceMachine) OpenViews(t *rapid.T) {
	content, span := m.getContent(), drawSpan(t)
	snapshot, iterator := m.engine.NewSnapshot(), m.engine.NewIterator(span)
	m.viewChecks = append(m.viewChecks, func(t *rapid.T) {
		checkIterator(t, iterator, span, content)
		checkReader(t, snapshot, content)
		snapshot.Close()
	})
}

func (m *conformanceMachine) closeEngine(t *rapid.T) {
	for _, checkView := range m.viewChecks {
		checkView(t)
	}
	m.viewChecks = nil
	m.engine.close()
}

func (m *conformanceMachine) Crash(t *rapid.T) {
	recovered := m.engine.crash(rapid.Uint64().Draw(t, "random"))
	m.closeEngine(t)
	m.engine = recovered
	actual := readRows(t, recovered.NewIterator(fullSpan))
	if !slices.ContainsFunc(m.versions, func(version model) bool { return maps.Equal(version, actual) }) {
		t.Fatalf("content after the crash is %.8q, expected one of %.8q", actual, m.versions)
	}
	m.versions = []model{actual}
}

func TestConformance(t *testing.T) {
	for name, newSubject := range map[string]func(*rapid.T) subject{
		"Memory": func(*rapid.T) subject { return newMemorySubject(NewMemory()) },
		"Pebble": func(t *rapid.T) subject { return newPebbleSubject(t, vfs.NewCrashableMem()) },
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			machine := &conformanceMachine{engine: newSubject(t), versions: []model{{}}}
			t.Repeat(rapid.StateMachineActions(machine))
			machine.closeEngine(t)
		}))
	}
}
