package workload

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"testing"
)

// memoryStore is a correct Store.
type memoryStore struct {
	mutex sync.Mutex
	rows  map[string][]byte
}

func loadMemoryStore(t *testing.T, layout Layout) *memoryStore {
	t.Helper()
	store := &memoryStore{rows: map[string][]byte{}}
	for index := range 2 {
		if err := Load(t.Context(), store, layout, Shard{Index: index, Count: 2}); err != nil {
			t.Fatal(err)
		}
	}
	return store
}

func (s *memoryStore) InsertRows(_ context.Context, rows []Row) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, row := range rows {
		if s.rows[string(row.Key)] != nil {
			return errors.New("key exists")
		}
		s.rows[string(row.Key)] = row.Value
	}
	return nil
}

func (s *memoryStore) ExecutePayment(_ context.Context, request Request) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rows[string(request.Ledger.Key)] = request.Ledger.Value
	return errors.Join(s.addToBalance(request.PayerKey, -request.Amount), s.addToBalance(request.PayeeKey, request.Amount))
}

func (s *memoryStore) addToBalance(key []byte, delta int64) (err error) {
	s.rows[string(key)], err = AdjustBalance(s.rows[string(key)], delta)
	return err
}

func (s *memoryStore) ScanRows(_ context.Context, start, end []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(s.rows)) {
			if key >= string(start) && key < string(end) && !yield(Row{[]byte(key), s.rows[key]}, nil) {
				return
			}
		}
	}
}
