package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A large commit must not hold back a feed of other keys, and so the archive, for over 10 s.
func TestLargeCommitDoesNotHoldBackFeed(t *testing.T) {
	t.Parallel()
	// The commit stands for one of 500 MB.
	const scale, valueBytes = 50, 1000
	config := sim.NewScriptConfig()
	config.Settings.BulkBytes /= scale
	config.Settings.StepBytes /= scale
	sim.RunScript(t, config, func(s *sim.Script) {
		createFeed(s, client.FeedConfig{End: []byte("b")})
		txn := s.Store.Begin(client.WithTimeout(10 * time.Minute))
		for index := range 500_000_000 / scale / valueBytes {
			s.RequireSuccess("put", txn.Put(s.NewContext(), fmt.Appendf(nil, "b%d", index), make([]byte, valueBytes)))
		}
		s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, nil))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		s.SleepFor(time.Second)
		for _, m := range s.Machines {
			m.CPUSlowdown = scale
		}
		s.RequireSuccess("commit", txn.Commit(s.NewContext()))
		s.PutValue([]byte("a2"), "after the large commit")
		startTime := s.Now
		for _, err := range s.Store.ReadFeed(s.NewContext(), "all", client.FeedOptions{Until: s.Control.GetWallTime()}) {
			s.RequireSuccess("read the feed", err)
		}
		s.Require(s.Now-startTime <= 10*time.Second, "the feed took %v, expected at most 10s", s.Now-startTime)
	})
}
