package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// runAfterManyRefusals repeats body on exhausted disks that have refused thousands of detached
// commits, and requires that each repetition ends within maxDuration.
func runAfterManyRefusals(t *testing.T, maxDuration time.Duration, body func(s *script)) {
	const refusalCount, repetitionCount = 4200, 10
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.putValue(secondKey, "2")
		s.setDisksFull(true, false, 1, 2, 3)
		s.waitUntilWritesAreRefused()
		for index := range refusalCount {
			err := s.store.CommitDetached(s.newContext(), s.beginAtFirstKey(), client.Add(firstKey, 1))
			s.require(errors.Is(err, client.ErrDiskFull), "commit %d returned %v, expected ErrDiskFull", index, err)
		}
		for range repetitionCount {
			s.requireMaxDuration("the calls after the refusals", maxDuration, func() { body(s) })
		}
	})
}

func TestRollbackOnExhaustedHomeReleasesOtherPartitions(t *testing.T) {
	runAfterManyRefusals(t, 200*time.Millisecond, func(s *script) {
		firstToken := s.beginAtFirstKey()
		reads := []*api.KeyRead{{Key: firstKey, ForUpdate: true}, {Key: secondKey, ForUpdate: true}}
		_, token, err := s.store.ExecuteDetached(s.newContext(), firstToken, &api.Statement{Keys: reads})
		s.requireSuccess("read for update", err)
		status, err := s.store.RollbackDetached(s.newContext(), token)
		s.require(status == client.StatusAborted, "the rollback returned %q and %v, expected %q", status, err, client.StatusAborted)
		s.requireSuccess("delete on the other partition", s.store.Delete(s.newContext(), secondKey))
	})
}

func TestCommitRefusedByExhaustedHomeLeavesNothingPrepared(t *testing.T) {
	runAfterManyRefusals(t, 200*time.Millisecond, func(s *script) {
		// The other partition prepares, since it admits deletes.
		err := s.store.CommitDetached(s.newContext(), s.beginAtFirstKey(), client.Add(firstKey, 1), client.Delete(secondKey))
		s.requireDiskFull("a commit without statements", err)
		s.requireValue(s.store, secondKey, "2")
	})
}

func TestResentCommitsOnExhaustedDisksReturnDiskFull(t *testing.T) {
	const commitCount = 8
	// The client resends a lost commit after 1 s.
	runAfterManyRefusals(t, 2*time.Second, func(s *script) {
		loss := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetCommit() != nil
		})
		var payments []*future
		for index := range commitCount {
			payments = append(payments, s.startPayment(s.store, index, livenessTimeout))
		}
		s.sleepFor(100 * time.Millisecond)
		s.network.removeFilter(loss)
		for _, payment := range payments {
			s.requireDiskFull("a resent commit", s.waitForTask("a resent commit", payment))
		}
	})
}

func TestDetachedDeleteCommitsOnExhaustedDisks(t *testing.T) {
	runAfterManyRefusals(t, 200*time.Millisecond, func(s *script) {
		deletion := &api.Statement{
			Keys:      []*api.KeyRead{{Key: firstKey}},
			Mutations: []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: secondKey}},
		}
		_, token, err := s.store.ExecuteDetached(s.newContext(), s.beginAtFirstKey(), deletion)
		s.requireSuccess("delete in a first statement", err)
		s.requireSuccess("commit the delete", s.store.CommitDetached(s.newContext(), token))
		s.requireValue(s.store, secondKey, "")
	})
}
