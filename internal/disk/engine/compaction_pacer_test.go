package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPacedFileLimitsShareOfCores(t *testing.T) {
	const workDuration = 100 * time.Millisecond
	testCases := []struct {
		name      string
		category  vfs.DiskWriteCategory
		coreCount int
		urgency   float64
		expected  time.Duration
	}{
		{"compaction on two cores", "pebble-compaction", 2, 0, 4 * workDuration},
		{"flush on four cores", "pebble-memtable-flush", 4, 0, 2 * workDuration},
		{"many cores", "pebble-compaction", 32, 0, workDuration},
		{"urgent", "pebble-compaction", 2, 1, workDuration},
		{"partly urgent", "pebble-compaction", 2, 1.0 / 3, 2 * workDuration},
		{"other file", vfs.WriteCategoryUnspecified, 2, 0, workDuration},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := pacedFileSystem{vfs.NewMem(), pacer{testCase.coreCount, func() float64 { return testCase.urgency }}}
				file, err := fileSystem.Create("table", testCase.category)
				require.NoError(t, err)
				startTime := time.Now()
				for range workDuration / time.Millisecond {
					time.Sleep(time.Millisecond)
					_, err := file.Write([]byte("block"))
					require.NoError(t, err)
				}
				require.Equal(t, testCase.expected, time.Since(startTime))
			})
		})
	}
}
