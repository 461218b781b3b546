package wal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
)

// crashImage is a disk after a power loss, and what its log must hold.
type crashImage struct {
	fileSystem *vfs.MemFS
	// The records with indexes in [requiredStart, requiredEnd) must survive.
	requiredStart, requiredEnd int
}

// crashRecorder simulates a power loss before every write to the disk.
type crashRecorder struct {
	mutex sync.Mutex
	// current has the live file system.
	current crashImage
	random  *rand.Rand
	images  []crashImage
}

func (r *crashRecorder) recordImage(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	image := r.current
	image.fileSystem = image.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * r.random.IntN(5), RNG: r.random})
	r.images = append(r.images, image)
	return nil
}

func (r *crashRecorder) setBound(bound *int, index int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*bound = index
}

// checkImage verifies that the image holds a contiguous part of written that
// includes the required records.
func checkImage(t *rapid.T, image crashImage, written [][]byte) {
	options := getTestOptions(image.fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	options.MustExist, options.MustBeWhole = image.requiredEnd > 0, image.requiredEnd > 0
	recovered := readRecords(t, testDirectory, options)
	start := image.requiredStart
	if len(recovered) > 0 {
		start = slices.IndexFunc(written, func(record []byte) bool { return bytes.Equal(record, recovered[0]) })
	}
	end := start + len(recovered)
	if start < 0 || start > image.requiredStart || end < image.requiredEnd || end > len(written) {
		t.Fatalf("recovered records [%d, %d) of %d, expected at least [%d, %d)", start, end, len(written), image.requiredStart, image.requiredEnd)
	}
	checkRecords(t, recovered, written[start:end])
}

// TestPowerLoss crashes during recovery, appends, segment changes and
// truncation, and then continues from one of the crashed disks.
func TestPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fileSystem := vfs.NewCrashableMem()
		recordSeed := 0
		for range 3 {
			written := readRecords(t, testDirectory, getTestOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{})))
			recorder := &crashRecorder{
				current: crashImage{fileSystem: fileSystem, requiredEnd: len(written)},
				random:  rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			}
			log, _ := openLog(t, testDirectory, getTestOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(recorder.recordImage))))
			truncationIndex, truncationPosition := 0, uint64(0)
			for range rapid.IntRange(0, 12).Draw(t, "stepCount") {
				if rapid.IntRange(0, 3).Draw(t, "truncates") == 0 {
					recorder.setBound(&recorder.current.requiredStart, truncationIndex)
					log.Truncate(truncationPosition)
					truncationIndex, truncationPosition = len(written), log.GetPosition()
				}
				var durable sync.WaitGroup
				for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{16, blockBytes, 3 * blockBytes, testSegmentBytes}), 1, 2).Draw(t, "sizes") {
					recordSeed++
					written = append(written, makeRecord(recordSeed, size))
					recordCount := len(written)
					durable.Add(1)
					log.Append(written[recordCount-1], func() {
						recorder.setBound(&recorder.current.requiredEnd, recordCount)
						durable.Done()
					})
				}
				durable.Wait()
			}
			closeLog(t, log)
			for range 8 {
				image := recorder.images[recorder.random.IntN(len(recorder.images))]
				checkImage(t, image, written)
				fileSystem = image.fileSystem
			}
		}
	})
}
