package sim

import (
	"errors"
	"testing"
)

// Expected to fail: a client that has cached a lost split must reach the range at the resumed parent.
func TestKnownIssueClientKeepsRouteOfLostSplit(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.loseSplit(func() { s.requireValue(s.store, splitKey, "") })
		s.recoverPartitions()
		s.requireValue(s.control.connectClient(s.getClientConfig()), splitKey, "")

		ctx := s.newContext()
		_, _, err := s.store.Get(ctx, splitKey)
		s.expectKnownIssue(err != nil && errors.Is(err, ctx.Err()), err)
	})
}
