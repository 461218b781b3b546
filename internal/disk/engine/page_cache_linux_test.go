package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestProbeFailsOnlyForRowsOutsideThePageCache(t *testing.T) {
	const rowCount, valueBytes = 20_000, 1500 // too large for the value cache
	directory := t.TempDir()
	engine, err := OpenPebble(directory, PebbleOptions{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer closeTestPebble(t, engine)
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "row/%06d", index) }
	batch := engine.NewBatch()
	for index := range rowCount {
		batch.Set(formatKey(index), []byte(strings.Repeat("v", valueBytes)))
	}
	batch.Commit()
	checkCached := func(state string, key []byte, expectedBytes int) {
		t.Helper()
		if actualBytes, isCached := engine.Probe(key); !isCached || actualBytes != expectedBytes {
			t.Errorf("%s: Probe(%q) = %d, %t, expected %d, true", state, key, actualBytes, isCached, expectedBytes)
		}
	}
	checkCached("in a memtable", formatKey(0), valueBytes)
	engine.Flush()

	paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); errors.Is(err, unix.EOPNOTSUPP) {
			t.Skipf("the file system of %s does not support RWF_NOWAIT", directory)
		}
		if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			t.Fatal(err)
		}
	}
	checkCached("absent", []byte("row/000001/absent"), 0)
	// A fast disk may complete a read during the probe that begins it.
	coldCount := 0
	for index := 0; index < rowCount; index += 500 {
		if _, isCached := engine.Probe(formatKey(index)); !isCached {
			coldCount++
		}
		if value, _ := engine.Get(formatKey(index)); len(value) != valueBytes {
			t.Fatalf("Get(%q) returned %d bytes, expected %d", formatKey(index), len(value), valueBytes)
		}
		checkCached("after Get", formatKey(index), valueBytes)
	}
	if coldCount == 0 {
		t.Errorf("Probe reported no cold row after %d tables left the page cache", len(paths))
	}
}
