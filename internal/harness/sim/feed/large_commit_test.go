package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	// largeCommitScale makes the commit of measureFeedDelay stand for one of 500 MB.
	largeCommitScale = 50
	maxFeedDelay     = 10 * time.Second
)

func newLargeCommitConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.Settings.BulkBytes /= largeCommitScale
	config.Settings.StepBytes /= largeCommitScale
	return config
}

// measureFeedDelay returns how long a feed of other keys takes to pass a large commit.
func measureFeedDelay(s *sim.Script) time.Duration {
	const valueBytes = 1000
	createFeed(s, client.FeedConfig{End: []byte("b")})
	txn := s.Store.Begin(client.WithTimeout(10 * time.Minute))
	for index := range 500_000_000 / largeCommitScale / valueBytes {
		s.RequireSuccess("put", txn.Put(s.NewContext(), fmt.Appendf(nil, "b%d", index), make([]byte, valueBytes)))
	}
	s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, nil))
	s.RequireSuccess("flush", txn.Flush(s.NewContext()))
	s.SleepFor(time.Second)
	for _, m := range s.Machines {
		m.CPUSlowdown = largeCommitScale
	}
	s.RequireSuccess("commit", txn.Commit(s.NewContext()))
	s.PutValue([]byte("a2"), "after the large commit")
	startTime := s.Now
	for _, err := range s.Store.ReadFeed(s.NewContext(), "all", client.FeedOptions{Until: s.Control.GetWallTime()}) {
		s.RequireSuccess("read the feed", err)
	}
	return s.Now - startTime
}

// A large commit must not hold back a feed of other keys, and so the archive, for over 10 s.
func TestLargeCommitDoesNotHoldBackFeed(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newLargeCommitConfig(), func(s *sim.Script) {
		delay := measureFeedDelay(s)
		s.Require(delay <= maxFeedDelay, "the feed took %v, expected at most %v", delay, maxFeedDelay)
	})
}

// Expected to fail: a large commit must not hold back a feed before format.IntentChanges is active either.
func TestKnownIssueLargeCommitHoldsBackFeedBeforeFormatVersion5(t *testing.T) {
	t.Parallel()
	config := newLargeCommitConfig()
	config.FormatVersion = uint32(format.IntentChanges) - 1
	sim.SearchKnownIssue(t, 1, config, func(s *sim.Script) (isShown bool, actual any) {
		delay := measureFeedDelay(s)
		return delay > maxFeedDelay, delay
	})
}
