package wal

import (
	"fmt"
	"testing"
)

// BenchmarkAppend measures one sync of several 400-byte records on the real
// disk, with a truncation every 128 MiB.
func BenchmarkAppend(b *testing.B) {
	for _, recordCount := range []int{1, 64, 2048} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			log, _ := openLog(b, b.TempDir(), Options{})
			defer closeLog(b, log)
			record := makeRecord(0, 400)
			b.SetBytes(int64(recordCount * len(record)))
			var truncatedPosition uint64
			for b.Loop() {
				for range recordCount - 1 {
					log.Append(record, nil)
				}
				appendAndWait(log, record)
				if position := log.GetPosition(); position-truncatedPosition >= 128<<20 {
					log.Truncate(position)
					truncatedPosition = position
				}
			}
		})
	}
}

func BenchmarkOpenNewLog(b *testing.B) {
	for b.Loop() {
		readRecords(b, b.TempDir(), Options{})
	}
}
