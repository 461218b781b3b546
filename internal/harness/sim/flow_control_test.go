package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// backlogPartitionCount partitions each miss backlogWriteCount writes of backlogRowBytes.
	backlogPartitionCount, backlogWriteCount, backlogRowBytes = 8, 50, 10_000
	backlogBytes                                              = backlogPartitionCount * backlogWriteCount * backlogRowBytes
	// suspicionDelay exceeds the time that the failure detector needs.
	suspicionDelay = time.Second
)

func newBacklogConfig() clusterConfig {
	config := newScriptConfig()
	config.splitKeys, config.settings.DeadTimeout = nil, time.Minute
	for id := uint64(2); id <= backlogPartitionCount; id++ {
		config.splitKeys = append(config.splitKeys, string(formatBacklogKey(id)))
	}
	return config
}

func formatBacklogKey(partitionID uint64) []byte { return fmt.Appendf(nil, "k%d", partitionID) }

// pauseFollower lets node 1 lead all partitions, and pauses node 3.
func (s *script) pauseFollower() {
	for id := uint64(1); id <= backlogPartitionCount; id++ {
		s.transferLeader(id, 1)
		s.putValue(formatBacklogKey(id), "")
	}
	s.getMachine(3).process.isPaused = true
}

// writeBacklog follows each write with a read, which needs a confirmation round.
func (s *script) writeBacklog() {
	value := string(make([]byte, backlogRowBytes))
	for index := range uint64(backlogPartitionCount * backlogWriteCount) {
		key := formatBacklogKey(1 + index%backlogPartitionCount)
		s.putValue(key, value)
		s.requireValue(s.store, key, value)
	}
}

// raftTraffic counts the Raft messages to node 3.
type raftTraffic struct {
	messageCount, entryBytes int
	// maxQueuedBytes is the longest queue that a link of the given rate would have had.
	maxQueuedBytes int
}

func (s *script) recordRaftTraffic(bytesPerSecond int) *raftTraffic {
	traffic, queueEnd := &raftTraffic{}, s.now
	s.network.addFilter(false, func(p *packet) bool {
		if message, _ := p.message.(*peerpb.PeerMessage); p.to == 3 && message.GetRaft() != nil {
			traffic.messageCount++
			traffic.entryBytes += getEntryBytes(p)
			queueEnd = max(queueEnd, s.now) + time.Duration(getEntryBytes(p))*time.Second/time.Duration(bytesPerSecond)
			traffic.maxQueuedBytes = max(traffic.maxQueuedBytes, int((queueEnd-s.now).Seconds()*float64(bytesPerSecond)))
		}
		return false
	})
	return traffic
}

func TestUnreachableFollowerIsSentNothing(t *testing.T) {
	runScript(t, newBacklogConfig(), func(s *script) {
		s.pauseFollower()
		s.sleepFor(suspicionDelay)
		traffic := s.recordRaftTraffic(backlogBytes)
		s.writeBacklog()
		s.require(traffic.messageCount == 0, "node 3 was sent %d messages with %d bytes of entries, expected none", traffic.messageCount, traffic.entryBytes)
		s.getMachine(3).process.resumeExecution()
	})
}

func TestResumedFollowerReceivesBacklogOnceWithinWindow(t *testing.T) {
	const linkRate, maxQueuedBytes = backlogBytes / 2, 256 << 10
	config := newBacklogConfig()
	config.settings.DeadTimeout = 2 * suspicionDelay
	runScript(t, config, func(s *script) {
		s.pauseFollower()
		total := s.recordRaftTraffic(linkRate)
		s.writeBacklog()
		s.waitForVoterCount(backlogPartitionCount, 2)
		afterPause := s.recordRaftTraffic(linkRate)
		s.limitEntryRate(3, linkRate)
		s.getMachine(3).process.resumeExecution()
		s.sleepFor(3 * time.Second)
		s.require(total.entryBytes <= backlogBytes*21/20, "node 3 was sent %d bytes of entries, expected about %d", total.entryBytes, backlogBytes)
		s.require(afterPause.maxQueuedBytes <= maxQueuedBytes, "the link queued %d bytes, expected at most %d", afterPause.maxQueuedBytes, maxQueuedBytes)
		s.requireSuccess("the catch-up", s.checkHealth())
	})
}

func TestCatchUpThatQuorumNeedsGoesFirst(t *testing.T) {
	const linkRate, partitionID = backlogBytes / 8, backlogPartitionCount
	runScript(t, newBacklogConfig(), func(s *script) {
		s.pauseFollower()
		s.sleepFor(suspicionDelay)
		s.writeBacklog()
		loss := s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return p.to == 2 && message.GetPartitionId() == partitionID
		})
		write := s.control.startTask(func() error { return s.store.Put(s.newContext(), formatBacklogKey(partitionID), nil) })
		s.sleepFor(2 * suspicionDelay)
		limit := s.limitEntryRate(3, linkRate)
		s.getMachine(3).process.resumeExecution()
		// The link carries one partition's backlog per second.
		s.requireMaxDuration("the write", 2*time.Second, func() { s.requireSuccess("write", s.waitForTask("the write", write)) })
		s.network.removeFilter(loss)
		s.network.removeFilter(limit)
	})
}
