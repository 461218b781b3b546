package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/disk/syncmarker"
)

const checkedDirectory, firstManifestName = "state", "MANIFEST-000001"

// directoryContent holds the files of checkedDirectory, by name.
type directoryContent map[string][]byte

func openWithMarker(fileSystem vfs.FS) (*Pebble, error) {
	marker, err := syncmarker.Load(fileSystem, checkedDirectory, "manifest")
	if err != nil {
		return nil, err
	}
	return OpenPebble(checkedDirectory, PebbleOptions{CacheBytes: 1 << 20, ManifestMarker: marker, fileSystem: fileSystem})
}

func readDirectory(t *testing.T, fileSystem vfs.FS) directoryContent {
	names, err := fileSystem.List(checkedDirectory)
	require.NoError(t, err)
	content := directoryContent{}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == stagingDirectoryName }) {
		content[name], err = readFile(fileSystem, fileSystem.PathJoin(checkedDirectory, name))
		require.NoError(t, err)
	}
	return content
}

func (c directoryContent) buildFileSystem(t *testing.T) vfs.FS {
	fileSystem := vfs.NewMem()
	require.NoError(t, fileSystem.MkdirAll(checkedDirectory, 0o755))
	for name, data := range c {
		file, err := fileSystem.Create(fileSystem.PathJoin(checkedDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(data))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return fileSystem
}

// replaceFile returns a copy in which name has data, or is deleted if data is nil.
func (c directoryContent) replaceFile(name string, data []byte) directoryContent {
	changed := maps.Clone(c)
	if changed[name] = data; data == nil {
		delete(changed, name)
	}
	return changed
}

// removeSyncMarker returns the directory as an earlier release leaves it.
func (c directoryContent) removeSyncMarker() directoryContent {
	changed := maps.Clone(c)
	maps.DeleteFunc(changed, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".synced") })
	return changed
}

func (c directoryContent) requireRefusal(t *testing.T, expectedName string) {
	t.Helper()
	fileSystem := c.buildFileSystem(t)
	_, err := openWithMarker(fileSystem)
	require.ErrorContains(t, err, expectedName)
	require.True(t, maps.EqualFunc(readDirectory(t, fileSystem), c, bytes.Equal), "the refusal %q changed a file", err)
}

func flushLargeRow(engine *Pebble, index int) {
	commitRows(engine, model{fmt.Sprint("row", index): strings.Repeat("v", separatedValueBytes)})
	engine.Flush()
}

// writeFlushedDirectory returns an engine after three flushes, and its manifest's last record.
func writeFlushedDirectory(t *testing.T) (directoryContent, *manifestTail) {
	fileSystem := vfs.NewMem()
	engine, err := openWithMarker(fileSystem)
	require.NoError(t, err)
	for index := range 3 {
		flushLargeRow(engine, index)
	}
	require.NoError(t, engine.Close())
	tail, err := checkManifest(fileSystem, fileSystem.PathJoin(checkedDirectory, firstManifestName), syncmarker.Position{})
	require.NoError(t, err)
	return readDirectory(t, fileSystem), tail
}

func flipBit(data []byte, offset int) []byte {
	flipped := bytes.Clone(data)
	flipped[offset] ^= 1 << (offset % 8)
	return flipped
}

func TestOpenRefusesDamagedManifest(t *testing.T) {
	content, tail := writeFlushedDirectory(t)
	manifest := content[firstManifestName]
	for offset := range manifest {
		flipped := content.replaceFile(firstManifestName, flipBit(manifest, offset))
		flipped.requireRefusal(t, firstManifestName)
		content.replaceFile(firstManifestName, manifest[:offset]).requireRefusal(t, firstManifestName)
		if int64(offset) < tail.offset {
			flipped.removeSyncMarker().requireRefusal(t, firstManifestName)
		}
	}
}

func TestOpenRefusesMissingOrTruncatedFile(t *testing.T) {
	content, _ := writeFlushedDirectory(t)
	content = content.removeSyncMarker()
	for _, kind := range []string{"marker.manifest.", "marker.format-version.", "MANIFEST-0", ".sst", ".blob"} {
		t.Run(kind, func(t *testing.T) {
			names := slices.Sorted(maps.Keys(content))
			name := names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, kind) })]
			content.replaceFile(name, nil).requireRefusal(t, kind)
			if data := content[name]; strings.HasSuffix(name, kind) {
				content.replaceFile(name, data[:len(data)/2]).requireRefusal(t, name)
			}
			if data := content[name]; kind == ".blob" {
				content.replaceFile(name, flipBit(data, len(data)-20)).requireRefusal(t, name)
			}
		})
	}
}

func TestOpenAcceptsEveryPowerLoss(t *testing.T) {
	recorder := newCrashRecorder()
	// The second run starts another manifest.
	for index := range 2 {
		images := recorder.recordImages(func() {
			engine, err := openWithMarker(recorder.fileSystem)
			require.NoError(t, err)
			flushLargeRow(engine, index)
			require.NoError(t, engine.Close())
		})
		for imageIndex, image := range images {
			engine, err := openWithMarker(image)
			require.NoError(t, err, "image %d of run %d", imageIndex, index)
			_, found := engine.Get([]byte("row0"))
			require.True(t, found || index == 0, "image %d lacks the row of the first run", imageIndex)
			require.NoError(t, engine.Close())
		}
		recorder.images = nil
	}
}

func TestOpenAcceptsTornManifestRecord(t *testing.T) {
	content, tail := writeFlushedDirectory(t)
	for size := 0; size < len(tail.data)/2; size += 5 {
		for _, zeroCount := range []int{0, len(tail.data) - size} {
			torn := slices.Concat(content[firstManifestName], tail.data[:size], make([]byte, zeroCount))
			engine, err := openWithMarker(content.replaceFile(firstManifestName, torn).buildFileSystem(t))
			require.NoError(t, err)
			_, found := engine.Get([]byte("row2"))
			require.True(t, found)
			require.NoError(t, engine.Close())
		}
	}
}

// After a failed sync, the last record is only in pages that the kernel will never write.
func TestOpenRewritesLastManifestRecordBeforeDeletingFiles(t *testing.T) {
	content, tail := writeFlushedDirectory(t)
	var isWritten, isSynced atomic.Bool
	engine, err := openWithMarker(errorfs.Wrap(content.buildFileSystem(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch isManifest := operation.Path == tail.path; {
		case isManifest && operation.Kind == errorfs.OpFileWriteAt && operation.Offset == tail.offset:
			isWritten.Store(true)
		case isManifest && operation.Kind == errorfs.OpFileSync:
			isSynced.Store(isWritten.Load())
		case operation.Kind == errorfs.OpRemove && !isSynced.Load():
			t.Errorf("%s was deleted before the manifest's last record was durable", operation.Path)
		}
		return nil
	})))
	require.NoError(t, err)
	require.NoError(t, engine.Close())
	require.True(t, isSynced.Load())
}
