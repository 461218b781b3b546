package raftlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

func TestMemoryIsBoundedWhileSaveIsSlow(t *testing.T) {
	const budgetBytes, entryBytes = 64 << 10, 1 << 10
	// The loop never runs, so the first save does not end.
	loop := eventloop.New(func() time.Duration { return 0 }, func() {})
	store := NewStore(Config{Loop: loop, PageBytes: entryBytes, MaxLogBytes: budgetBytes, MaxTotalBytes: budgetBytes})
	log := &Log{Term: 1, Commit: 1, baseIndex: 1, baseTerm: 1}
	store.OpenLog(1, log, Consumer{GetAppliedIndex: log.GetLastIndex, IsLeader: func() bool { return true }})
	for index := range 100 * budgetBytes / entryBytes {
		log.AppendEntries([]Entry{{Index: log.GetLastIndex() + 1, Term: 1, Data: make([]byte, entryBytes)}})
		log.ReleaseEntries()
		require.Less(t, log.GetBytesAfter(0), 9*budgetBytes)
		if index == 4*budgetBytes/entryBytes {
			require.Equal(t, uint64(1), log.GetRetainedBase(), "a short delay of the save has dropped entries")
		}
	}
}
