package server_test

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func TestNodeServesAndStopsWhileItsLogIsNotRead(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	_, store := connectClient(t, cluster)
	require.NoError(t, cluster.Kill(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = writer.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	process := exec.CommandContext(ctx, cluster.Nodes[0].Arguments[0], cluster.Nodes[0].Arguments[1:]...)
	process.Stderr = writer
	require.NoError(t, process.Start())
	putErr := store.Put(ctx, []byte("alice"), []byte("100"))
	_ = process.Process.Signal(syscall.SIGTERM) // Wait reports a process that has ended.
	waitErr := process.Wait()
	require.NoError(t, putErr)
	require.NoError(t, waitErr)
}
