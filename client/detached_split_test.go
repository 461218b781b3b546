package client

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/txnclient"
)

func TestDetachedCommitAsksHomeBeforeItAddsChild(t *testing.T) {
	state := newTokenState()
	state.Sequence, state.Participants = 0, state.Participants[:1]
	state.Participants[0].Epoch = 0
	t.Run("first copy", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			s.expect("p1 commit #1 [1] add(g+1)", s.splitFirstPartition())
			s.expect("p1 status", undecided)
			s.expect("p1/2 commit #1 [1 3]", newPreparedWith(10, 1, 3))
			s.expect("p3/2 commit #1 [1 3] add(g+1)", newPreparedWith(20, 1, 3))
			s.expect("p1 finish committed @20 [1 3]", nil)
			s.expect("p3 finish committed @20 [1 3]", nil)
			s.requireSuccess(s.client.CommitDetached(s.ctx, txnclient.EncodeToken(state), Add([]byte("g"), 1)))
		})
	})
	t.Run("copy after a commit", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			s.expect("p1 commit #1 [1] add(g+1)", s.splitFirstPartition())
			s.expect("p1 status", newCommitted(20))
			s.expect("p1 status settle", newCommitted(20))
			s.requireSuccess(s.client.CommitDetached(s.ctx, txnclient.EncodeToken(state), Add([]byte("g"), 1)))
		})
	})
}
