package syncmarker

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestAdvanceReportsOnlyFailuresOfTheDisk(t *testing.T) {
	var injected error
	memory := vfs.NewMem()
	marker, err := Load(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error { return injected })), "/", "test")
	require.NoError(t, err)
	requireStored := func(expected Position) {
		loaded, err := Load(memory, "/", "test")
		require.NoError(t, err)
		require.Equal(t, expected, loaded.GetPosition())
		require.Len(t, loaded.names, 1)
	}
	first, second := Position{1, 900}, Position{2, 100}
	require.NoError(t, marker.Advance(first))
	for _, injected = range []error{syscall.ENOSPC, syscall.EMFILE} {
		require.NoError(t, marker.Advance(second))
		requireStored(first)
	}
	injected = syscall.EIO
	require.ErrorIs(t, marker.Advance(second), syscall.EIO)

	injected = nil
	require.NoError(t, marker.Advance(second))
	require.NoError(t, marker.Advance(first))
	requireStored(second)
}
