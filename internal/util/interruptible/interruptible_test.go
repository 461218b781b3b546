package interruptible

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbandonedCallDiscardsItsResult(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	results, discarded := make(chan int), make(chan int)
	_, err := Call(ctx, "", func() (int, error) {
		cancel()
		return <-results, nil
	}, func(result int) { discarded <- result })
	require.ErrorIs(t, err, context.Canceled)
	results <- 7
	require.Equal(t, 7, <-discarded)
}

func TestFilePassesDataUntilItsContextEnds(t *testing.T) {
	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := NewFile(ctx, readEnd), NewFile(ctx, writeEnd)
	defer reader.Close()
	defer writer.Close()
	// The pipe cannot take it all, so the write blocks.
	written, errs := make([]byte, 8<<20), make(chan error)
	copy(written, "rows")
	go func() {
		_, err := writer.Write(written)
		errs <- err
	}()
	actual := make([]byte, 4)
	_, err = io.ReadFull(reader, actual)
	require.NoError(t, err)
	require.Equal(t, "rows", string(actual))
	cancel()
	require.ErrorIs(t, <-errs, context.Canceled)
	_, err = reader.Read(actual)
	require.ErrorIs(t, err, context.Canceled)
}
