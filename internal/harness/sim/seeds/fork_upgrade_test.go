package seeds

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// runRollbackToFormat4 calls scenario once all nodes have returned to disks from before the activation of forks.
// They learn of the activation only by activateForks.
func runRollbackToFormat4(t *testing.T, scenario func(s *sim.Script, feed *api.Feed, lostTimestamp int64)) {
	config := sim.NewScriptConfig()
	config.FormatVersion = 4
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
			m.Config.MaxFormatVersion = format.LatestVersion
			m.StartProcess()
		}
		s.WaitUntilHealthy()
		feed := createArchiveFeed(s)
		s.SleepFor(time.Second)
		images := copyDisks(s)
		activateForks(s)
		s.PutValue(sim.FirstKey, "lost")
		_, lostTimestamp := readFork(s, feed, feed.StartTimestamp)
		restoreDisks(s, images)
		s.PutValue(sim.FirstKey, "later")
		scenario(s, feed, lostTimestamp)
	})
}

func activateForks(s *sim.Script) {
	s.RequireSuccess("announce the format version", s.Admin.Announce(s.NewContext(), 1, &api.Announce{FormatVersion: uint32(format.Forks)}))
	s.WaitForFormatVersion(uint32(format.Forks))
}

func isCoveredByFork(s *sim.Script, feed *api.Feed, lostTimestamp int64) bool {
	forks, err := feedclient.GetForks(s.NewContext(), s.Admin.GetRouter(), feed.Id, nil, s.LocatePartition(1).Partition.End)
	s.RequireSuccess("get the forks", err)
	return forks.UncheckedAfter < lostTimestamp
}

func TestRollbackToFormat4DisksHasFork(t *testing.T) {
	t.Parallel()
	runRollbackToFormat4(t, func(s *sim.Script, feed *api.Feed, lostTimestamp int64) {
		s.SleepFor(5 * time.Second)
		activateForks(s)
		s.Require(isCoveredByFork(s, feed, lostTimestamp), "no unchecked fork starts below the lost commit at %d, expected one", lostTimestamp)
	})
}

// Format version 4 cannot log the clock of the first election.
func TestKnownIssueRollbackToFormat4DisksHasLateForkAfterLeaderChange(t *testing.T) {
	t.Parallel()
	runRollbackToFormat4(t, func(s *sim.Script, feed *api.Feed, lostTimestamp int64) {
		s.TransferLeader(1, s.ListOtherNodes(s.LocatePartition(1).LeaderId)[0])
		activateForks(s)
		s.ExpectKnownIssue(!isCoveredByFork(s, feed, lostTimestamp), "a fork below the lost commit")
	})
}

// The archive reads before the nodes learn of the activation, for longer than they wait for it.
func TestKnownIssueRollbackToFormat4DisksHasNoForkIfActivationArrivesLate(t *testing.T) {
	t.Parallel()
	runRollbackToFormat4(t, func(s *sim.Script, feed *api.Feed, lostTimestamp int64) {
		readFork(s, feed, lostTimestamp)
		activateForks(s)
		s.ExpectKnownIssue(!isCoveredByFork(s, feed, lostTimestamp), "a fork below the lost commit")
	})
}
