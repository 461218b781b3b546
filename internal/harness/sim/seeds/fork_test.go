package seeds

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestForkSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runForkSeed, *sim.SeedCount/4, nil)
}

var plantedForkBugs = []plantedBug{
	{"a fork that is not recorded", "storage/changelog/forks.go", []replacement{{"checkpoint.ForkId != 0 &&", "checkpoint.ForkId == 1 &&"}}},
	{"a fork that drops the start of an unchecked one", "storage/changelog/forks.go", []replacement{{"registration.Fork.GetUncheckedAfter(), ", ""}}},
	{"a check that also covers a later fork", "storage/changelog/forks.go", []replacement{{"slices.Contains(check.CheckedIds, fork.Id)", "len(check.CheckedIds) > 0"}}},
	{"a restart that a new leader ignores", "txn/feed/fork.go", []replacement{{"len(s.listRestartedNodes()) > 0", "false"}}},
}

// readFork returns the last fork before the first event of partition 1 above timestamp, and the timestamp of that event.
func readFork(s *sim.Script, feed *api.Feed, timestamp int64) (lastFork *api.Fork, eventTimestamp int64) {
	reader, err := feedclient.NewReader(s.NewContext(), feedclient.Config{
		Platform: s.Admin.GetPlatform(), Router: s.Admin.GetRouter(), Feed: feed, End: s.LocatePartition(1).Partition.End,
		After: timestamp, Until: math.MaxInt64, BufferBytes: 1 << 20,
		HandleFork: func(_ uint64, fork *api.Fork) error {
			lastFork = fork
			return nil
		},
	})
	s.RequireSuccess("open the feed", err)
	event, err := reader.ReadEvent(s.NewContext())
	s.RequireSuccess("read the feed", err)
	return lastFork, event.Timestamp
}

// requireFork returns the unchecked fork that a reader at timestamp gets, which must start below lostTimestamp.
func requireFork(s *sim.Script, feed *api.Feed, timestamp, lostTimestamp int64) *api.Fork {
	fork, _ := readFork(s, feed, timestamp)
	isCovered := fork.IsUnchecked() && fork.UncheckedAfter < lostTimestamp
	s.Require(isCovered, "a reader at %d got the fork %v, expected an unchecked one below the lost commit at %d", timestamp, fork, lostTimestamp)
	return fork
}

func markChecked(s *sim.Script, feed *api.Feed, forkID uint64) {
	s.RequireSuccess("mark a fork as checked", feedclient.MarkForksChecked(s.NewContext(), s.Admin.GetRouter(), feed.Id, nil, nil, []uint64{forkID}))
}

func changeLeader(s *sim.Script) {
	if s.DrawBool(0.5) {
		s.TransferLeader(1, uint64(s.DrawInt(1, 3)))
		return
	}
	leader := s.GetMachine(s.LocatePartition(1).LeaderId)
	leader.CrashProcess(sim.CrashKill)
	s.SleepFor(2 * time.Second)
	leader.StartProcess()
	s.WaitUntilHealthy()
}

func createArchiveFeed(s *sim.Script) *api.Feed {
	feed, err := feedclient.CreateFeed(s.NewContext(), s.Admin.GetRouter(), &api.Feed{Id: 1, Name: api.ArchiveFeedPrefix + "test", Retention: int64(time.Hour), MaxPartitionBytes: 1 << 20})
	s.RequireSuccess("create a feed", err)
	return feed
}

// loseCommit reads a new commit above position, and returns all nodes to earlier copies of their disks.
func loseCommit(s *sim.Script, feed *api.Feed, position int64) (lostTimestamp int64) {
	s.SleepFor(time.Second)
	images := copyDisks(s)
	s.PutValue(sim.FirstKey, "lost")
	_, lostTimestamp = readFork(s, feed, position)
	s.SleepFor(time.Second)
	restoreDisks(s, images)
	return lostTimestamp
}

func copyDisks(s *sim.Script) []*sim.DiskImage {
	return []*sim.DiskImage{s.CopyDisk(1), s.CopyDisk(2), s.CopyDisk(3)}
}

func restoreDisks(s *sim.Script, images []*sim.DiskImage) {
	for _, m := range s.Machines {
		m.CrashProcess(sim.CrashKill)
	}
	for index, m := range s.Machines {
		m.Image = images[index]
		m.StartProcess()
	}
	s.WaitUntilHealthy()
}

// runForkSeed requires that readers on both sides of a lost commit learn of it.
func runForkSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		feed := createArchiveFeed(s)
		s.SleepFor(3 * time.Second)
		_, position := readFork(s, feed, feed.StartTimestamp)
		changeLeader(s)
		fork, position := readFork(s, feed, position)
		s.Require(fork == nil, "a reader got the fork %v from a leader that has not restarted, expected none", fork)

		lostTimestamp := loseCommit(s, feed, position)
		s.PutValue(sim.FirstKey, "later")
		firstID := requireFork(s, feed, position, lostTimestamp).Id
		if s.DrawBool(0.5) {
			// The check of the first fork arrives after a second rollback.
			_, timestamp := readFork(s, feed, lostTimestamp)
			s.SleepFor(time.Second)
			_, timestamp = readFork(s, feed, timestamp)
			loseCommit(s, feed, timestamp)
			markChecked(s, feed, firstID)
		}
		for range s.DrawInt(0, 3) {
			s.PutValue(sim.FirstKey, "later")
			changeLeader(s)
		}
		requireFork(s, feed, position, lostTimestamp)
		forkID := requireFork(s, feed, lostTimestamp, lostTimestamp).Id
		markChecked(s, feed, forkID)
		fork, _ = readFork(s, feed, lostTimestamp)
		s.Require(fork.GetId() == forkID && !fork.IsUnchecked(), "a reader got the fork %v after its check, expected only the ID %d", fork, forkID)
	})
}

// Both histories count up from the same clock.
func TestRollbackHasForkWhileTimestampsAreAhead(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		feed := createArchiveFeed(s)
		setOffsets := func(offset time.Duration) {
			for _, m := range s.Machines {
				m.ClockOffset = offset
			}
		}
		setOffsets(time.Minute)
		s.PutValue(sim.FirstKey, "ahead")
		_, position := readFork(s, feed, feed.StartTimestamp)
		setOffsets(0)
		lostTimestamp := loseCommit(s, feed, position)
		s.PutValue(sim.FirstKey, "later")
		s.PutValue(sim.FirstKey, "latest")
		requireFork(s, feed, lostTimestamp, lostTimestamp)
	})
}
