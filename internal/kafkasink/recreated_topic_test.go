package kafkasink

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCursorOfDeletedTopicIsRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents("a", "@1")))
	_, err := f.admin.DeleteTopic(f.ctx, "changes")
	require.NoError(t, err)
	f.createTopic("changes", 2, 2, "delete")
	f.requireRefusal("deleted and created again")

	f.config.CursorTopic = "new-cursors"
	f.openSink("")
}

func TestKnownIssueRunningSinkContinuesInRecreatedTopic(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents("a", "@1")))
	sink := f.openSink("@1")
	_, err := f.admin.DeleteTopic(f.ctx, "changes")
	require.NoError(t, err)
	f.createTopic("changes", 2, 2, "delete")
	require.NoError(t, sink.CopyEvents(f.ctx, newEvents("b", "@2")))
	f.requireRefusal("deleted and created again")
}
