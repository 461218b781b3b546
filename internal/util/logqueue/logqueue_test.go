package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledTargetGetsTheFirstLinesAndACountOfTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// One line is being written, and so is outside the queue.
		const lineBytes, keptCount, droppedCount = 1024, maxQueuedBytes/1024 + 1, 7
		reader, target := io.Pipe()
		writer, startTime := NewWriter(target), time.Now()
		var written strings.Builder
		for index := range keptCount + droppedCount {
			fmt.Fprintf(io.MultiWriter(writer, &written), "%*d\n", lineBytes-1, index)
		}
		writer.Flush()
		require.Equal(t, writeTimeout+flushTimeout, time.Since(startTime))

		go func() {
			writer.Flush()
			target.Close()
		}()
		received, err := io.ReadAll(reader)
		require.NoError(t, err)
		rest, hasKeptLines := strings.CutPrefix(string(received), written.String()[:keptCount*lineBytes])
		require.True(t, hasKeptLines)
		require.Regexp(t, fmt.Sprintf("^time=.* line_count=%d\n$", droppedCount), rest)
	})
}
