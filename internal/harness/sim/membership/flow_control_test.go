package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// backlogPartitionCount partitions each miss backlogWriteCount writes of backlogRowBytes.
	backlogPartitionCount, backlogWriteCount, backlogRowBytes = 8, 50, 10_000
	backlogBytes                                              = backlogPartitionCount * backlogWriteCount * backlogRowBytes
	// suspicionDelay exceeds the time that the failure detector needs.
	suspicionDelay = time.Second
)

func newBacklogConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.SplitKeys, config.Settings.DeadTimeout = nil, time.Minute
	for id := uint64(2); id <= backlogPartitionCount; id++ {
		config.SplitKeys = append(config.SplitKeys, string(formatBacklogKey(id)))
	}
	return config
}

func formatBacklogKey(partitionID uint64) []byte { return fmt.Appendf(nil, "k%d", partitionID) }

// pauseFollower lets node 1 lead all partitions, and pauses node 3.
func pauseFollower(s *sim.Script) {
	for id := uint64(1); id <= backlogPartitionCount; id++ {
		s.TransferLeader(id, 1)
		s.PutValue(formatBacklogKey(id), "")
	}
	s.GetMachine(3).Process.IsPaused = true
}

// writeBacklog follows each write with a read, which needs a confirmation round.
func writeBacklog(s *sim.Script) {
	value := string(make([]byte, backlogRowBytes))
	for index := range uint64(backlogPartitionCount * backlogWriteCount) {
		key := formatBacklogKey(1 + index%backlogPartitionCount)
		s.PutValue(key, value)
		s.RequireValue(s.Store, key, value)
	}
}

// raftTraffic counts the Raft messages to node 3.
type raftTraffic struct {
	messageCount, entryBytes int
	// maxQueuedBytes is the longest queue that a link of the given rate would have had.
	maxQueuedBytes int
}

func recordRaftTraffic(s *sim.Script, bytesPerSecond int) *raftTraffic {
	traffic, queueEnd := &raftTraffic{}, s.Now
	s.Network.AddFilter(false, func(p *sim.Packet) bool {
		if message, _ := p.Message.(*peerpb.PeerMessage); p.To == 3 && message.GetRaft() != nil {
			traffic.messageCount++
			traffic.entryBytes += sim.GetEntryBytes(p)
			queueEnd = max(queueEnd, s.Now) + time.Duration(sim.GetEntryBytes(p))*time.Second/time.Duration(bytesPerSecond)
			traffic.maxQueuedBytes = max(traffic.maxQueuedBytes, int((queueEnd-s.Now).Seconds()*float64(bytesPerSecond)))
		}
		return false
	})
	return traffic
}

func TestUnreachableFollowerIsSentNothing(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newBacklogConfig(), func(s *sim.Script) {
		pauseFollower(s)
		s.SleepFor(suspicionDelay)
		traffic := recordRaftTraffic(s, backlogBytes)
		writeBacklog(s)
		s.Require(traffic.messageCount == 0, "node 3 was sent %d messages with %d bytes of entries, expected none", traffic.messageCount, traffic.entryBytes)
		s.GetMachine(3).Process.ResumeExecution()
	})
}

func TestResumedFollowerReceivesBacklogOnceWithinWindow(t *testing.T) {
	t.Parallel()
	const linkRate, maxQueuedBytes = backlogBytes / 2, 256 << 10
	config := newBacklogConfig()
	config.Settings.DeadTimeout = 2 * suspicionDelay
	sim.RunScript(t, config, func(s *sim.Script) {
		pauseFollower(s)
		total := recordRaftTraffic(s, linkRate)
		writeBacklog(s)
		s.WaitForVoterCount(backlogPartitionCount, 2)
		afterPause := recordRaftTraffic(s, linkRate)
		s.LimitEntryRate(3, linkRate)
		s.GetMachine(3).Process.ResumeExecution()
		s.SleepFor(3 * time.Second)
		s.Require(total.entryBytes <= backlogBytes*21/20, "node 3 was sent %d bytes of entries, expected about %d", total.entryBytes, backlogBytes)
		s.Require(afterPause.maxQueuedBytes <= maxQueuedBytes, "the link queued %d bytes, expected at most %d", afterPause.maxQueuedBytes, maxQueuedBytes)
		s.RequireSuccess("the catch-up", s.CheckHealth())
	})
}

func TestCatchUpThatQuorumNeedsGoesFirst(t *testing.T) {
	t.Parallel()
	const linkRate, partitionID = backlogBytes / 8, backlogPartitionCount
	sim.RunScript(t, newBacklogConfig(), func(s *sim.Script) {
		pauseFollower(s)
		s.SleepFor(suspicionDelay)
		writeBacklog(s)
		loss := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return p.To == 2 && message.GetPartitionId() == partitionID
		})
		write := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), formatBacklogKey(partitionID), nil) })
		s.SleepFor(2 * suspicionDelay)
		limit := s.LimitEntryRate(3, linkRate)
		s.GetMachine(3).Process.ResumeExecution()
		// The link carries one partition's backlog per second.
		s.RequireMaxDuration("the write", 2*time.Second, func() { s.RequireSuccess("write", s.WaitForTask("the write", write)) })
		s.Network.RemoveFilter(loss)
		s.Network.RemoveFilter(limit)
	})
}
