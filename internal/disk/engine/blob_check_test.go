package engine

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRewriteOfDamagedBlobFileNamesIt(t *testing.T) {
	const footerBytes = 38
	for name, distanceFromEnd := range map[string]int{"index": footerBytes + 10, "value": 50_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fileSystem := vfs.NewMem()
			fatal, errs := newFatalRecorder()
			engine := openWithPendingRewrite(t, PebbleOptions{Fatal: fatal, fileSystem: fileSystem}, func() {
				names, err := fileSystem.List("engine")
				require.NoError(t, err)
				for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isBlobFile(name) }) {
					file, err := fileSystem.OpenReadWrite("engine/"+name, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					content, err := io.ReadAll(file)
					require.NoError(t, err)
					_, err = file.WriteAt(flipBit(content, len(content)-distanceFromEnd), 0)
					require.NoError(t, err)
					require.NoError(t, file.Close())
				}
			})
			defer engine.stopWorkers()
			select {
			case err := <-errs:
				require.Regexp(t, `engine/\d+\.blob: .*checksum`, err.Error())
			case <-time.After(30 * time.Second):
				t.Fatal("Fatal was not called")
			}
		})
	}
}
