package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// separateLeaders gives the leader of sim.FirstKey a clock that is ahead by skew.
func separateLeaders(s *sim.Script, skew time.Duration) {
	s.TransferLeader(1, 1)
	s.TransferLeader(2, 2)
	for _, machine := range s.Machines {
		if machine.ClockOffset = 0; machine.ID == 1 {
			machine.ClockOffset = skew
		}
	}
}

func TestFeedKeepsOrderOfClientUnderClockSkew(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		const commitCount = 20
		createFeed(s, client.FeedConfig{})
		separateLeaders(s, 500*time.Millisecond)
		for index := range commitCount {
			s.PutValue([][]byte{sim.FirstKey, sim.SecondKey}[index%2], fmt.Sprint(index))
		}
		index := 0
		for event, err := range s.Store.ReadFeed(s.NewContext(), "all", client.FeedOptions{Until: s.Control.GetWallTime() + int64(time.Second)}) {
			s.RequireSuccess("read the feed", err)
			for _, change := range event.Changes {
				s.Require(string(change.Value) == fmt.Sprint(index), "change %d of the feed is that of commit %s", index, change.Value)
				index++
			}
		}
		s.Require(index == commitCount, "the feed has %d changes, expected %d", index, commitCount)
	})
}

func TestClientDoesNotSpreadWrongClock(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		separateLeaders(s, time.Hour)
		s.PutValue(sim.FirstKey, "1")
		txn := s.Store.Begin()
		s.RequireSuccess("commit", txn.Commit(s.NewContext(), client.Put(sim.SecondKey, nil)))
		lead := time.Duration(txn.GetCommitTimestamp() - s.Control.GetWallTime())
		s.Require(lead < time.Minute, "the commit's timestamp is %v ahead", lead)
	})
}

// A shard of an archive must follow the clocks of the others, or a restore would lack their commits.
func TestReaderAdvancesItsRangeToClockOfAnotherPartition(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		createFeed(s, client.FeedConfig{})
		separateLeaders(s, time.Hour)
		txn := s.Store.Begin()
		s.RequireSuccess("commit", txn.Commit(s.NewContext(), client.Put(sim.FirstKey, nil)))

		ctx, cluster := s.NewContext(), s.Control.ConnectAdmin()
		feed, err := feedclient.GetFeed(ctx, cluster.GetRouter(), "all")
		s.RequireSuccess("get the feed", err)
		reader, err := feedclient.NewReader(ctx, feedclient.Config{
			Platform: cluster.GetPlatform(), Router: cluster.GetRouter(), Feed: feed, Start: sim.SecondKey,
			After: feed.StartTimestamp, Until: txn.GetCommitTimestamp(), BufferBytes: client.DefaultFeedBufferBytes,
		})
		s.RequireSuccess("create a reader", err)
		for reader.AdvanceClocks(txn.GetCommitTimestamp()); !reader.IsDone(); {
			_, err := reader.ReadEvent(ctx)
			s.RequireSuccess("read up to the commit", err)
		}
	})
}
