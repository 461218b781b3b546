package engine

import (
	"crypto/rand"
	"encoding/binary"
	"testing"
)

func openDiskPebble(t testing.TB, directory string) *Pebble {
	engine, err := OpenPebble(directory, PebbleOptions{})
	if err != nil {
		t.Fatalf("OpenPebble: %v", err)
	}
	return engine
}

func makeRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // never fails
	return data
}

// makeScatteredKey maps consecutive indexes to distinct, unordered keys.
func makeScatteredKey(index int) []byte {
	return binary.BigEndian.AppendUint64([]byte("account/"), uint64(index)*0x9e3779b97f4a7c15)
}

// writeScatteredRows commits three 100-byte rows from firstIndex on.
func writeScatteredRows(engine Engine, firstIndex int) {
	batch := engine.NewBatch()
	for offset := range 3 {
		batch.Set(makeScatteredKey(firstIndex+offset), makeRandomBytes(100))
	}
	batch.Commit()
}

func BenchmarkPebbleCommit(b *testing.B) {
	engine := openDiskPebble(b, b.TempDir())
	defer closeTestPebble(b, engine)
	for index := 0; b.Loop(); index += 3 {
		writeScatteredRows(engine, index)
	}
}

func BenchmarkPebbleGet(b *testing.B) {
	const rowCount = 1_000_000
	engine := openDiskPebble(b, b.TempDir())
	defer closeTestPebble(b, engine)
	for index := 0; index < rowCount; index += 3 {
		writeScatteredRows(engine, index)
	}
	for _, benchmark := range []struct {
		name                 string
		firstIndex, keyCount int
	}{
		{"hit", 0, rowCount},
		{"recent", rowCount - 1000, 1000},
		{"miss", 2 * rowCount, rowCount},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for count := 0; b.Loop(); count++ {
				index := benchmark.firstIndex + count%benchmark.keyCount
				if _, found := engine.Get(makeScatteredKey(index)); found != (index < rowCount) {
					b.Fatalf("Get of row %d returned found = %t", index, found)
				}
			}
		})
	}
}

func BenchmarkNewMemory(b *testing.B) {
	for b.Loop() {
		NewMemory()
	}
}
