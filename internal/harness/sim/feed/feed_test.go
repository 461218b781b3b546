package feed

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func createFeed(s *sim.Script, config client.FeedConfig) {
	config.Name = "all"
	_, err := s.Store.CreateFeed(s.NewContext(), config)
	s.RequireSuccess("create a feed", err)
}

// readFeedUntilNow continues from the cursor of mirror.
func readFeedUntilNow(s *sim.Script, mirror *feedcheck.Mirror) error {
	for event, err := range s.Store.ReadFeed(s.NewContext(), "all", client.FeedOptions{Cursor: mirror.Cursor, Until: s.Control.GetWallTime()}) {
		if err != nil {
			return err
		}
		s.RequireSuccess("apply an event", mirror.AddEvent(event))
	}
	return nil
}

func requireFeedError(s *sim.Script, mirror *feedcheck.Mirror, expected error) {
	err := readFeedUntilNow(s, mirror)
	s.Require(errors.Is(err, expected), "the read of the feed ended with %v, expected %v", err, expected)
}

func TestSizeLimitExpiresOnlyStalledFeedReader(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		const commitCount = 20
		createFeed(s, client.FeedConfig{MaxPartitionBytes: 8000})
		var current feedcheck.Mirror
		for range commitCount {
			s.PutValue(sim.FirstKey, strings.Repeat("x", 1000))
			s.SleepFor(time.Second)
			requireFeedError(s, &current, nil)
		}
		s.Require(current.TransactionCount == commitCount, "the feed has %d transactions, expected %d", current.TransactionCount, commitCount)
		requireFeedError(s, &feedcheck.Mirror{}, client.ErrFeedExpired)
	})
}

func TestFeedRetentionIgnoresFastWallClock(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		createFeed(s, client.FeedConfig{Retention: 2 * time.Minute})
		s.PutValue(sim.FirstKey, "1")
		for _, machine := range s.Machines {
			machine.ClockOffset = time.Hour
		}
		s.SleepFor(90 * time.Second)
		requireFeedError(s, &feedcheck.Mirror{}, nil)
		s.SleepFor(2 * time.Minute)
		requireFeedError(s, &feedcheck.Mirror{}, client.ErrFeedExpired)
	})
}

func TestUnsafeRecoveryInterruptsFeed(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		createFeed(s, client.FeedConfig{})
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.PutValue(sim.FirstKey, "lost")
		var current feedcheck.Mirror
		requireFeedError(s, &current, nil)
		s.RecoverFromNode1()
		requireFeedError(s, &current, client.ErrFeedInterrupted)
		requireFeedError(s, &feedcheck.Mirror{}, client.ErrFeedInterrupted)

		s.RequireSuccess("delete the feed", s.Store.DeleteFeed(s.NewContext(), "all"))
		requireFeedError(s, &current, client.ErrFeedNotFound)
		createFeed(s, client.FeedConfig{})
		s.SleepFor(time.Minute)
		s.PutValue(sim.FirstKey, "later")
		var restarted feedcheck.Mirror
		requireFeedError(s, &restarted, nil)
		s.Require(restarted.TransactionCount == 1, "the new feed has %d transactions, expected 1", restarted.TransactionCount)
	})
}

func TestFullDiskExpiresStalledFeedReaderWithoutGap(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		createFeed(s, client.FeedConfig{})
		for range 4 {
			s.PutValue(sim.FirstKey, strings.Repeat("x", 512<<10))
		}
		var current feedcheck.Mirror
		s.SleepFor(time.Second)
		requireFeedError(s, &current, nil)
		s.SetDisksFull(true, true, 1, 2, 3)
		s.SleepFor(30 * time.Second)
		s.SetDisksFull(false, true, 1, 2, 3)
		s.SleepFor(5 * time.Second)
		s.PutValue(sim.FirstKey, "last")
		s.SleepFor(time.Second)
		requireFeedError(s, &feedcheck.Mirror{}, client.ErrFeedExpired)
		requireFeedError(s, &current, nil)
		s.Require(current.TransactionCount == 5, "the feed has %d transactions, expected 5", current.TransactionCount)
	})
}
