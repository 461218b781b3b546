package snapshot

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func createNamedSnapshot(s *sim.Script, config client.NamedSnapshotConfig) {
	_, err := s.Store.CreateNamedSnapshot(s.NewContext(), config)
	s.RequireSuccess("create the snapshot "+config.Name, err)
}

func openNamedSnapshot(s *sim.Script, name string, options ...client.TxnOption) *client.Snapshot {
	snapshot, err := s.Store.OpenNamedSnapshot(s.NewContext(), name, nil, nil, options...)
	s.RequireSuccess("open the snapshot "+name, err)
	return snapshot
}

func requireExpiredRead(s *sim.Script, snapshot *client.Snapshot, key []byte) {
	value, _, err := snapshot.Get(s.NewContext(), key)
	s.Require(errors.Is(err, client.ErrSnapshotExpired), "the read of %q returned %q and %v, expected ErrSnapshotExpired", key, value, err)
}

func TestFullDisksEndOnlyUnprotectedNamedSnapshots(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 3, func(s *sim.Script) {
		// An idle leader checks once a minute.
		const shortageDuration = 3*time.Minute + 10*time.Second
		s.PutValue(sim.FirstKey, "1")
		createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "forgotten"})
		s.PutValue(sim.FirstKey, "2")
		createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "protected", SurvivesFullDisk: true})
		s.PutValue(sim.FirstKey, "3")
		createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "later"})
		futureTime := time.Unix(0, s.Control.GetWallTime()).Add(2*shortageDuration + time.Minute)
		createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "future", At: futureTime})
		s.PutValue(sim.FirstKey, "4")

		s.SetDisksFull(true, true, 1, 2, 3)
		s.SleepFor(5 * time.Second)
		s.RequireValue(s.Store, sim.FirstKey, "4")
		s.SleepFor(5 * time.Second)
		s.SetDisksFull(false, true, 2, 3)
		s.SleepFor(shortageDuration)
		s.RequireValue(openNamedSnapshot(s, "forgotten"), sim.FirstKey, "1")

		s.SetDisksFull(true, true, 1, 2, 3)
		s.SleepFor(shortageDuration)
		requireExpiredRead(s, openNamedSnapshot(s, "forgotten"), sim.FirstKey)
		requireExpiredRead(s, openNamedSnapshot(s, "later"), sim.FirstKey)
		s.RequireValue(openNamedSnapshot(s, "protected"), sim.FirstKey, "2")

		s.SetDisksFull(false, true, 1, 2, 3)
		s.SleepFor(time.Minute)
		s.PutValue(sim.FirstKey, "5")
		s.RequireValue(openNamedSnapshot(s, "future"), sim.FirstKey, "4")
		requireExpiredRead(s, openNamedSnapshot(s, "forgotten"), sim.FirstKey)
	})
}

// A program that runs each minute can fill the disks whenever an idle leader checks them.
func TestRecurringShortShortagesKeepNamedSnapshot(t *testing.T) {
	t.Parallel()
	const shortageDuration = 20 * time.Second
	for offset := time.Duration(0); offset < time.Minute; offset += shortageDuration {
		t.Run(offset.String(), func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				s.PutValue(sim.FirstKey, "1")
				createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "day"})
				s.PutValue(sim.FirstKey, "2")
				s.SleepFor(offset)
				for range 4 {
					s.SetDisksFull(true, true, 1, 2, 3)
					s.SleepFor(shortageDuration)
					s.SetDisksFull(false, true, 1, 2, 3)
					s.SleepFor(time.Minute - shortageDuration)
				}
				s.RequireValue(openNamedSnapshot(s, "day"), sim.FirstKey, "1")
			})
		})
	}
}

func TestInterruptedDeletionKeepsNamedSnapshotListed(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 3, func(s *sim.Script) {
		config := client.NamedSnapshotConfig{Name: "day", At: time.Unix(0, s.Control.GetWallTime()).Add(time.Second)}
		createNamedSnapshot(s, config)
		snapshot := openNamedSnapshot(s, "day")
		filter := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetSyncSnapshots() != nil && request.PartitionId == 1
		})
		s.Require(s.Store.DeleteNamedSnapshot(s.Control.NewTimeoutContext(time.Second), "day") != nil, "the deletion succeeded without partition 1")
		listed, err := s.Store.ListNamedSnapshots(s.NewContext())
		s.Require(err == nil && len(listed) == 1 && listed[0].IsDeleting, "the list is %+v with the error %v, expected one snapshot with IsDeleting", listed, err)
		_, err = s.Store.OpenNamedSnapshot(s.NewContext(), "day", nil, nil)
		s.Require(errors.Is(err, client.ErrSnapshotNotFound), "the opening returned %v, expected ErrSnapshotNotFound", err)
		_, err = s.Store.CreateNamedSnapshot(s.NewContext(), config)
		s.Require(errors.Is(err, client.ErrSnapshotExists), "the creation returned %v, expected ErrSnapshotExists", err)

		s.Network.RemoveFilter(filter)
		s.RequireSuccess("repeat the deletion", s.Store.DeleteNamedSnapshot(s.NewContext(), "day"))
		requireExpiredRead(s, snapshot, sim.FirstKey)
		listed, err = s.Store.ListNamedSnapshots(s.NewContext())
		s.Require(err == nil && len(listed) == 0, "the list is %+v with the error %v, expected no snapshot", listed, err)
	})
}

func TestUnsafeRecoveryEndsNamedSnapshots(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 3, func(s *sim.Script) {
		createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "day", At: time.Unix(0, s.Control.GetWallTime()).Add(3 * time.Second)})
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.PutValue(sim.FirstKey, "lost")
		s.RequireValue(openNamedSnapshot(s, "day"), sim.FirstKey, "lost")
		s.RecoverFromNode1()
		requireExpiredRead(s, openNamedSnapshot(s, "day"), sim.FirstKey)
	})
}

// The partitions remember the versions of the catalogs that the metadata partition has lost.
func TestFastClockDoesNotBlockCatalogsAfterLossOfMetadata(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.ClampsClocks = true
	sim.RunScriptSeeds(t, config, 3, func(s *sim.Script) {
		createBoth := func(name string) {
			createNamedSnapshot(s, client.NamedSnapshotConfig{Name: name})
			_, err := s.Store.CreateFeed(s.NewContext(), client.FeedConfig{Name: name})
			s.RequireSuccess("create the feed "+name, err)
		}
		s.TransferLeader(api.MetadataPartitionID, 2)
		s.SleepFor(2 * time.Second)
		s.GetMachine(2).ClockOffset = time.Hour
		filter := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.InvolvesEndpoint(1) && message.GetPing() == nil && message.PartitionId == api.MetadataPartitionID
		})
		createBoth("lost")
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.Network.RemoveFilter(filter)
		s.GetMachine(2).ClockOffset = 0
		s.RecoverFromNode1()
		createBoth("later")
		openNamedSnapshot(s, "later")
		for _, err := range s.Store.ReadFeed(s.NewContext(), "later", client.FeedOptions{Until: s.Control.GetWallTime() + int64(time.Second)}) {
			s.RequireSuccess("read the later feed", err)
		}
	})
}

func TestFollowerServesNamedSnapshotOnlyWithAllItsCommits(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 5, func(s *sim.Script) {
		const readCount = 20
		s.TransferLeader(1, 1)
		s.PutValue(sim.FirstKey, "early")
		createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "day", At: time.Unix(0, s.Control.GetWallTime()).Add(3 * time.Second)})
		s.SleepFor(time.Second)
		defer s.Network.RemoveFilter(s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.InvolvesEndpoint(3) && message.GetPing() == nil
		}))
		s.PutValue(sim.FirstKey, "closing")
		snapshot := openNamedSnapshot(s, "day", client.WithFollowerReads())
		readRepeatedly := func() {
			for range readCount {
				s.RequireValue(snapshot, sim.FirstKey, "closing")
			}
		}
		readRepeatedly()
		s.PutValue(sim.FirstKey, "late")
		readRepeatedly()
		currentCount, staleCount := s.GetMetric(2, "snapshot_reads"), s.GetMetric(3, "snapshot_reads")
		s.Require(currentCount > 0 && staleCount == 0, "the current follower served %d reads and the stale one %d", currentCount, staleCount)

		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetRead().GetAllowsFollower()
		})
		s.RequireMaxDuration("read beside two silent followers", 3*time.Second, readRepeatedly)
	})
}

func TestWrongClockDoesNotMoveTimeOfNamedSnapshot(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.ClampsClocks = true
	sim.RunScriptSeeds(t, config, 6, func(s *sim.Script) {
		s.TransferLeader(api.MetadataPartitionID, 1)
		s.TransferLeader(1, 1)
		s.SleepFor(2 * time.Second)
		for _, machine := range s.Machines {
			machine.ClockOffset = 0
		}
		s.GetMachine(1).ClockOffset = sim.DrawElement(s.Scheduler, -time.Hour, time.Hour)
		s.PutValue(sim.FirstKey, "opening")
		at := time.Unix(0, s.GetWallTimeAt(0)).Add(5 * time.Second)
		createNamedSnapshot(s, client.NamedSnapshotConfig{Name: "day", At: at})
		reader := s.Control.StartTask(func() error {
			snapshot, err := s.Store.OpenNamedSnapshot(s.NewContext(), "day", nil, nil)
			if err == nil {
				_, _, err = snapshot.Get(s.NewContext(), sim.FirstKey)
			}
			return err
		})
		s.SleepFor(4 * time.Second)
		s.PutValue(sim.FirstKey, "closing")
		s.SleepFor(2 * time.Second)
		s.PutValue(sim.FirstKey, "late")
		s.RequireSuccess("read at the snapshot's time", s.WaitForTask("the reader", reader))
		s.RequireValue(openNamedSnapshot(s, "day"), sim.FirstKey, "closing")
	})
}
