package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// runAfterLostSplit calls prepare while the split at splitKey exists, and its result after a recovery
// has discarded that split. Each subtest then has other splits, of which s.store knows nothing.
func runAfterLostSplit(t *testing.T, prepare func(s *script) (check func())) {
	for _, newSplitKeys := range []string{"", "b", "d", "f", "cb", "fb"} {
		t.Run(fmt.Sprintf("new splits at %q", newSplitKeys), func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				var check func()
				s.loseSplit(func() {
					s.requireValue(s.store, splitKey, "")
					check = prepare(s)
				})
				s.recoverPartitions()
				for _, key := range []byte(newSplitKeys) {
					s.createChild([]byte{key})
				}
				writer := s.control.connectClient(s.getClientConfig())
				for _, key := range []byte("acegx") {
					s.requireSuccess("put", writer.Put(s.newContext(), []byte{key}, []byte("new")))
				}
				check()
				for _, key := range []byte("acegx") {
					s.requireValue(s.store, []byte{key}, "new")
					s.putValue([]byte{key}, "last")
					s.requireValue(writer, []byte{key}, "last")
				}
			})
		})
	}
}

func TestClientReadsKeyAfterLostSplit(t *testing.T) {
	for _, key := range []string{"c", "e"} {
		t.Run(key, func(t *testing.T) {
			runAfterLostSplit(t, func(s *script) func() {
				return func() { s.requireValue(s.store, []byte(key), "new") }
			})
		})
	}
}

func TestClientScansAfterLostSplit(t *testing.T) {
	runAfterLostSplit(t, func(s *script) func() {
		return func() {
			var keys []byte
			for row, err := range s.store.Scan(s.newContext(), nil, nil) {
				s.requireSuccess("scan", err)
				keys = append(keys, row.Key...)
			}
			s.require(string(keys) == "acegx", "the scan has the keys %q, expected acegx", keys)
		}
	})
}

func TestTransactionAcrossLostSplitHasNoEffects(t *testing.T) {
	runAfterLostSplit(t, func(s *script) func() {
		txn := s.store.Begin(client.WithTimeout(10 * livenessTimeout))
		for _, key := range []byte("xce") {
			s.requireSuccess("put", txn.Put(s.newContext(), []byte{key}, []byte("lost")))
		}
		return func() {
			ctx := s.newContext()
			err := txn.Commit(ctx)
			s.require(err != nil && ctx.Err() == nil, "the commit returned %v, expected an error before its deadline", err)
		}
	})
}

func TestTransactionAddsNoParticipantThatOverlapsLostSplit(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		txn := s.store.Begin(client.WithTimeout(10 * livenessTimeout))
		s.loseSplit(func() {
			s.requireValue(s.store, splitKey, "")
			s.requireSuccess("put", txn.Put(s.newContext(), firstKey, []byte("lost")))
		})
		s.recoverPartitions()
		s.requireValue(s.store, splitKey, "")
		_, _, err := txn.Get(s.newContext(), splitKey)
		s.require(errors.Is(err, client.ErrContextLost), "the read returned %v, expected ErrContextLost", err)
	})
}

func TestStatusOfCachedHomeIsExpiredAfterLostSplit(t *testing.T) {
	runAfterLostSplit(t, func(s *script) func() {
		id := s.commitPair(splitKey, firstKey, "lost")
		return func() { s.requireStatus(id, client.StatusExpired) }
	})
}

func TestParkedReadCompletesAfterLostSplit(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.loseSplit(func() { s.requireValue(s.store, splitKey, "") })
		ctx := s.newContext()
		read := s.control.startTask(func() error {
			_, _, err := s.store.Get(ctx, splitKey)
			return err
		})
		s.sleepFor(5 * time.Second)
		s.recoverPartitions()
		s.requireSuccess("get", s.waitForTask("the read", read))
	})
}
