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

func TestClockGapSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runClockGapSeed, *sim.SeedCount/4, nil)
}

var plantedClockGapBugs = []plantedBug{
	{"a gap that is not recorded", "storage/apply.go", []replacement{{"p.Changes.AddGap(body.ClockGap)", ""}}},
	{"a gap that a lagging reader crosses", "storage/changelog/gaps.go", []replacement{{"if position < gap.End {", "if position < gap.End && gap.Start < position-1 {"}}},
	{"only the latest gap", "storage/changelog/gaps.go", []replacement{{"append(gaps, ", "append(gaps[:0], "}}},
}

// readGaps returns the gaps that precede the first event of partition 1 above timestamp, and the timestamp of that event.
func readGaps(s *sim.Script, feed *api.Feed, timestamp int64) (gaps []*api.ClockGap, eventTimestamp int64) {
	reader, err := feedclient.NewReader(s.NewContext(), feedclient.Config{
		Platform: s.Admin.GetPlatform(), Router: s.Admin.GetRouter(), Feed: feed, End: s.LocatePartition(1).Partition.End,
		After: timestamp, Until: math.MaxInt64, BufferBytes: 1 << 20,
		HandleGap: func(gap *api.ClockGap) error {
			gaps = append(gaps, gap)
			return nil
		},
	})
	s.RequireSuccess("open the feed", err)
	event, err := reader.ReadEvent(s.NewContext())
	s.RequireSuccess("read the feed", err)
	return gaps, event.Timestamp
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

func createGapFeed(s *sim.Script) *api.Feed {
	feed, err := feedclient.CreateFeed(s.NewContext(), s.Admin.GetRouter(), &api.Feed{Id: 1, Name: "all", Retention: int64(time.Hour), MaxPartitionBytes: 1 << 20})
	s.RequireSuccess("create a feed", err)
	return feed
}

// loseCommit reads a new commit above position, and returns all nodes to earlier copies of their disks.
func loseCommit(s *sim.Script, feed *api.Feed, position int64) (lostTimestamp int64) {
	s.SleepFor(time.Second)
	images := []*sim.DiskImage{s.CopyDisk(1), s.CopyDisk(2), s.CopyDisk(3)}
	s.PutValue(sim.FirstKey, "lost")
	_, lostTimestamp = readGaps(s, feed, position)
	s.SleepFor(time.Second)
	for _, m := range s.Machines {
		m.CrashProcess(sim.CrashKill)
	}
	for index, m := range s.Machines {
		m.Image = images[index]
		m.StartProcess()
	}
	s.WaitUntilHealthy()
	return lostTimestamp
}

// runClockGapSeed requires that readers on both sides of a lost commit learn of it.
func runClockGapSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		feed := createGapFeed(s)
		s.SleepFor(3 * time.Second)
		_, position := readGaps(s, feed, feed.StartTimestamp)
		changeLeader(s)
		gaps, position := readGaps(s, feed, position)
		s.Require(len(gaps) == 0, "a reader got the gaps %v from a leader that has not restarted, expected none", gaps)

		lostTimestamp := loseCommit(s, feed, position)
		for range s.DrawInt(0, 3) {
			s.PutValue(sim.FirstKey, "later")
			changeLeader(s)
		}
		for _, timestamp := range []int64{position, lostTimestamp} {
			gaps, _ := readGaps(s, feed, timestamp)
			isCovered := len(gaps) > 0 && gaps[0].Start < lostTimestamp && lostTimestamp < gaps[0].End
			s.Require(isCovered, "a reader at %d got the gaps %v, expected one with the lost commit at %d", timestamp, gaps, lostTimestamp)
		}
	})
}

// Both histories count up from the same clock, so a lost commit is in no gap.
func TestKnownIssueRollbackHasNoGapWhileTimestampsAreAhead(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		feed := createGapFeed(s)
		setOffsets := func(offset time.Duration) {
			for _, m := range s.Machines {
				m.ClockOffset = offset
			}
		}
		setOffsets(time.Minute)
		s.PutValue(sim.FirstKey, "ahead")
		_, position := readGaps(s, feed, feed.StartTimestamp)
		setOffsets(0)
		lostTimestamp := loseCommit(s, feed, position)
		s.PutValue(sim.FirstKey, "later")
		s.PutValue(sim.FirstKey, "latest")
		gaps, _ := readGaps(s, feed, lostTimestamp)
		s.ExpectKnownIssue(len(gaps) == 0, gaps)
	})
}
