package archive

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// gatedStore answers no download until prefetchCount are in progress.
type gatedStore struct {
	objectstore.Store
	openCount, closeCount atomic.Int64
	gate                  chan struct{}
}

func (s *gatedStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.openCount.Add(1) == prefetchCount {
		close(s.gate)
	}
	select {
	case <-s.gate:
	case <-time.After(10 * time.Second):
		return nil, errors.New("the downloads are sequential")
	}
	content, err := s.Store.Open(ctx, name)
	return countedObject{content, s}, err
}

type countedObject struct {
	io.ReadCloser
	store *gatedStore
}

func (o countedObject) Close() error {
	o.store.closeCount.Add(1)
	return o.ReadCloser.Close()
}

func TestLogObjectsAreOpenedConcurrentlyAndReadInOrder(t *testing.T) {
	const objectCount, lastTimestamp = 3 * prefetchCount, prefetchCount + 3
	a := createArchive(t)
	for timestamp := range int64(objectCount) {
		writeLogObject(t, a, &api.LogSpan{After: timestamp, Until: timestamp + 1})
	}
	store := &gatedStore{Store: a.store, gate: make(chan struct{})}
	a.store = store
	errStopped, expected := errors.New("visitor has stopped"), int64(0)
	err := a.ReadLog(t.Context(), &api.LogSpan{Until: objectCount}, func(record *changes.Record) error {
		expected++
		if require.Equal(t, expected, record.Timestamp); expected == lastTimestamp {
			return errStopped
		}
		return nil
	})
	require.ErrorIs(t, err, errStopped)
	require.Less(t, store.openCount.Load(), int64(lastTimestamp+prefetchCount))
	require.Equal(t, store.openCount.Load(), store.closeCount.Load())
}
