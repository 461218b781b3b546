package feed

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The tests split partition 1 at childKey.
var childKey, childEnd = []byte("f"), []byte("g")

// connectStaleReader returns a client that caches the current route of childKey, and a function that lists
// the refusals that it has received.
func connectStaleReader(s *sim.Script) (reader *client.Client, listRefusals func() []api.ChangePageStatus) {
	reader = s.Control.ConnectClient(s.GetClientConfig())
	s.RequireValue(reader, childKey, "")
	var refusals []api.ChangePageStatus
	s.Network.AddFilter(false, func(p *sim.Packet) bool {
		response, _ := p.Message.(*api.Response)
		for _, page := range response.GetChangePages().GetPages() {
			if page.Status == api.ChangePageStatus_CHANGE_PAGE_STATUS_EXPIRED || page.Status == api.ChangePageStatus_CHANGE_PAGE_STATUS_UNREGISTERED {
				refusals = append(refusals, page.Status)
			}
		}
		return false
	})
	return reader, func() []api.ChangePageStatus { return refusals }
}

func readChildRange(s *sim.Script, reader *client.Client, name string, mirror *feedcheck.Mirror) error {
	options := client.FeedOptions{Start: childKey, End: childEnd, Cursor: mirror.Cursor, Until: s.Control.GetWallTime()}
	for event, err := range reader.ReadFeed(s.NewContext(), name, options) {
		if err != nil {
			return err
		}
		s.RequireSuccess("apply an event", mirror.AddEvent(event))
	}
	return nil
}

func requireChildCommit(s *sim.Script, reader *client.Client, name string, mirror *feedcheck.Mirror) {
	s.RequireSuccess("read the feed", readChildRange(s, reader, name, mirror))
	s.Require(mirror.TransactionCount == 1, "the feed has %d transactions, expected 1", mirror.TransactionCount)
}

// The refusals must be absent too, since a reader of format version 4 reports them.
func TestStaleRouteReadsFeedThatOnlyChildHas(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		createFeed(s, client.FeedConfig{})
		reader, listRefusals := connectStaleReader(s)
		s.SplitPartition(childKey)
		_, err := s.Store.CreateFeed(s.NewContext(), client.FeedConfig{Name: "child", Start: childKey, End: childEnd})
		s.RequireSuccess("create the second feed", err)
		s.PutValue(childKey, "1")
		requireChildCommit(s, reader, "child", &feedcheck.Mirror{})
		s.Require(len(listRefusals()) == 0, "the nodes answered %v, expected no refusal", listRefusals())
	})
}

// trimParentAfterSplit returns a position after the split, which precedes one retained commit of childKey.
func trimParentAfterSplit(s *sim.Script, laterSplitCount int) *feedcheck.Mirror {
	s.SplitPartition(childKey)
	for index := range laterSplitCount {
		s.SplitPartition([]byte{'e', byte(laterSplitCount - index)})
	}
	s.SleepFor(time.Second)
	mirror := &feedcheck.Mirror{}
	s.RequireSuccess("read the feed", readChildRange(s, s.Store, "all", mirror))
	s.PutValue(childKey, "1")
	for range 20 {
		s.PutValue(sim.FirstKey, strings.Repeat("x", 1000))
		s.SleepFor(time.Second)
	}
	return mirror
}

func TestStaleRouteReadsChangesThatOnlyParentHasTrimmed(t *testing.T) {
	t.Parallel()
	// The parent forgets its oldest split after 40 further ones.
	for _, laterSplitCount := range []int{0, 40} {
		sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
			createFeed(s, client.FeedConfig{MaxPartitionBytes: 8000})
			reader, listRefusals := connectStaleReader(s)
			requireChildCommit(s, reader, "all", trimParentAfterSplit(s, laterSplitCount))
			s.Require(laterSplitCount > 0 || len(listRefusals()) == 0, "the nodes answered %v, expected no refusal", listRefusals())

			err := readChildRange(s, reader, "all", &feedcheck.Mirror{})
			s.Require(errors.Is(err, client.ErrFeedExpired), "the read from before the split ended with %v, expected %v", err, client.ErrFeedExpired)
		})
	}
}

func TestParentRefusesNoKeysOfSplitBeforeFeed(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		reader, listRefusals := connectStaleReader(s)
		s.SplitPartition(childKey)
		createFeed(s, client.FeedConfig{MaxPartitionBytes: 8000})
		s.PutValue(childKey, "1")
		for range 20 {
			s.PutValue(sim.FirstKey, strings.Repeat("x", 1000))
			s.SleepFor(time.Second)
		}
		requireChildCommit(s, reader, "all", &feedcheck.Mirror{})
		s.Require(len(listRefusals()) == 0, "the nodes answered %v, expected no refusal", listRefusals())
	})
}
