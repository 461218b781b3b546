package recovery

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runAfterLostSplit calls prepare while the split at SplitKey exists, and its result after a recovery
// has discarded that split. Each subtest then has other splits, of which s.store knows nothing.
func runAfterLostSplit(t *testing.T, prepare func(s *sim.Script) (check func())) {
	for _, newSplitKeys := range []string{"", "b", "d", "f", "cb", "fb"} {
		t.Run(fmt.Sprintf("new splits at %q", newSplitKeys), func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				var check func()
				loseSplit(s, func() {
					s.RequireValue(s.Store, sim.SplitKey, "")
					check = prepare(s)
				})
				s.RecoverPartitions()
				for _, key := range []byte(newSplitKeys) {
					s.CreateChild([]byte{key})
				}
				writer := s.Control.ConnectClient(s.GetClientConfig())
				for _, key := range []byte("acegx") {
					s.RequireSuccess("put", writer.Put(s.NewContext(), []byte{key}, []byte("new")))
				}
				check()
				for _, key := range []byte("acegx") {
					s.RequireValue(s.Store, []byte{key}, "new")
					s.PutValue([]byte{key}, "last")
					s.RequireValue(writer, []byte{key}, "last")
				}
			})
		})
	}
}

func TestClientReadsKeyAfterLostSplit(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"c", "e"} {
		t.Run(key, func(t *testing.T) {
			runAfterLostSplit(t, func(s *sim.Script) func() {
				return func() { s.RequireValue(s.Store, []byte(key), "new") }
			})
		})
	}
}

func TestClientScansAfterLostSplit(t *testing.T) {
	t.Parallel()
	runAfterLostSplit(t, func(s *sim.Script) func() {
		return func() {
			var keys []byte
			for row, err := range s.Store.Scan(s.NewContext(), nil, nil) {
				s.RequireSuccess("scan", err)
				keys = append(keys, row.Key...)
			}
			s.Require(string(keys) == "acegx", "the scan has the keys %q, expected acegx", keys)
		}
	})
}

func TestTransactionAcrossLostSplitHasNoEffects(t *testing.T) {
	t.Parallel()
	runAfterLostSplit(t, func(s *sim.Script) func() {
		txn := s.Store.Begin(client.WithTimeout(10 * sim.LivenessTimeout))
		for _, key := range []byte("xce") {
			s.RequireSuccess("put", txn.Put(s.NewContext(), []byte{key}, []byte("lost")))
		}
		return func() {
			ctx := s.NewContext()
			err := txn.Commit(ctx)
			s.Require(err != nil && ctx.Err() == nil, "the commit returned %v, expected an error before its deadline", err)
		}
	})
}

func TestTransactionAddsNoParticipantThatOverlapsLostSplit(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		txn := s.Store.Begin(client.WithTimeout(10 * sim.LivenessTimeout))
		loseSplit(s, func() {
			s.RequireValue(s.Store, sim.SplitKey, "")
			s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("lost")))
		})
		s.RecoverPartitions()
		s.RequireValue(s.Store, sim.SplitKey, "")
		_, _, err := txn.Get(s.NewContext(), sim.SplitKey)
		s.Require(errors.Is(err, client.ErrContextLost), "the read returned %v, expected ErrContextLost", err)
	})
}

func TestStatusOfCachedHomeIsExpiredAfterLostSplit(t *testing.T) {
	t.Parallel()
	runAfterLostSplit(t, func(s *sim.Script) func() {
		id := s.CommitPair(sim.SplitKey, sim.FirstKey, "lost")
		return func() { s.RequireStatus(id, client.StatusExpired) }
	})
}

func TestParkedReadCompletesAfterLostSplit(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		loseSplit(s, func() { s.RequireValue(s.Store, sim.SplitKey, "") })
		ctx := s.NewContext()
		read := s.Control.StartTask(func() error {
			_, _, err := s.Store.Get(ctx, sim.SplitKey)
			return err
		})
		s.SleepFor(5 * time.Second)
		s.RecoverPartitions()
		s.RequireSuccess("get", s.WaitForTask("the read", read))
	})
}
