package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/env"
)

// catchUpLogRate is about how many bytes per second startCatchUpLoad writes.
const catchUpLogRate = 100_000

// newCatchUpConfig keeps a twentieth of what is logged during one snapshot in memory.
func newCatchUpConfig() clusterConfig {
	config := newSlowCopyConfig()
	config.settings.ReplicaLogBytes = catchUpLogRate / 10
	return config
}

// startCatchUpLoad writes to partition 1, and moves its leader between nodes 1 and 2.
func (s *script) startCatchUpLoad() (stop func()) {
	const writeInterval, switchInterval = 20 * time.Millisecond, 150 * time.Millisecond
	isStopped := false
	repeat := func(interval time.Duration, action func(index uint64) error) *future {
		return s.control.startTask(func() (err error) {
			for index, start := uint64(0), s.now; err == nil && !isStopped; index++ {
				s.sleepFor(max(0, start+time.Duration(index+1)*interval-s.now))
				err = action(index)
			}
			return err
		})
	}
	switches := repeat(switchInterval, func(index uint64) error {
		_, err := s.admin.TransferLeader(s.newContext(), 1, 2-index%2)
		return err
	})
	// Replicas that skip one of these entries differ in its outcome record.
	writes := repeat(writeInterval, func(uint64) error {
		return s.store.Apply(s.newContext(), client.Put(firstKey, make([]byte, catchUpLogRate/(time.Second/writeInterval))))
	})
	return func() {
		isStopped = true
		s.requireSuccess("switch", s.waitForTask("the switches", switches))
		s.requireSuccess("write", s.waitForTask("the writes", writes))
	}
}

// limitEntryRate makes each data connection to nodeID transmit bytesPerSecond of entries.
func (s *script) limitEntryRate(nodeID uint64, bytesPerSecond int) *filter {
	queueEnds := map[link]time.Duration{}
	return s.network.addFilter(false, func(p *packet) bool {
		if p.to != nodeID || p.class != env.ClassData {
			return false
		}
		queueEnds[p.link] = max(queueEnds[p.link], s.now) + time.Duration(getEntryBytes(p))*time.Second/time.Duration(bytesPerSecond)
		s.schedule(queueEnds[p.link]+s.network.latency-s.now, p.deliver)
		return true
	})
}

// getArchiveBytes returns the size of the log pages in a node's engine.
func (s *script) getArchiveBytes(nodeID uint64) uint64 {
	return s.getMachine(nodeID).image.engine.EstimateSize(engine.Span{Start: []byte("a"), End: []byte("b")})
}

func (s *script) waitForEmptyArchives() {
	s.waitUntil("the log archives are empty", func() error {
		if byteCount := s.getArchiveBytes(1) + s.getArchiveBytes(2); byteCount > 0 {
			return fmt.Errorf("nodes 1 and 2 have %d bytes", byteCount)
		}
		return nil
	})
}

func TestLearnerCatchesUpWhenSnapshotOutlastsLogInMemory(t *testing.T) {
	for name, linkRate := range map[string]int{"fast link": 1000 * catchUpLogRate, "slow link": 3 * catchUpLogRate / 2} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newCatchUpConfig(), func(s *script) {
				s.startWipedLearner()
				transfers, limit, stopLoad := s.recordTransfers(), s.limitEntryRate(3, linkRate), s.startCatchUpLoad()
				s.requireMaxDuration("the promotion", 8*slowCopyDuration, func() { s.waitForVoterCount(1, 3) })
				s.require(len(transfers) == 1, "%d snapshots were started, expected 1", len(transfers))
				stopLoad()
				s.network.removeFilter(limit)
				s.waitForEmptyArchives()
			})
		})
	}
}

func TestLogArchiveStaysWithinItsLimit(t *testing.T) {
	config := newCatchUpConfig()
	config.settings.ArchiveLogBytes = catchUpLogRate / 2
	runScript(t, config, func(s *script) {
		s.startWipedLearner()
		stopLoad, maxBytes := s.startCatchUpLoad(), uint64(0)
		for deadline := s.now + 2*slowCopyDuration; s.now < deadline; s.sleepFor(pollInterval) {
			maxBytes = max(maxBytes, s.getArchiveBytes(1), s.getArchiveBytes(2))
		}
		// The limit is checked before each write of pages.
		limit := uint64(config.settings.ArchiveLogBytes) + uint64(config.settings.ReplicaLogBytes)
		s.require(limit/2 < maxBytes && maxBytes <= limit, "the largest archive had %d bytes, expected %d to %d", maxBytes, limit/2, limit)
		stopLoad()
		s.waitForVoterCount(1, 3)
	})
}

func TestLogArchiveIsDeleted(t *testing.T) {
	for name, inject := range map[string]func(s *script){
		"the receiver fails": func(s *script) { s.getMachine(3).crashProcess(crashKill) },
		"the disks are full": func(s *script) { s.getMachine(1).disk.isFull, s.getMachine(2).disk.isFull = true, true },
		"the nodes restart": func(s *script) {
			for _, m := range s.machines {
				m.image.engine.Flush()
				m.crashProcess(crashKill)
			}
			s.getMachine(1).startProcess()
			s.getMachine(2).startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newCatchUpConfig()
			config.settings.BulkBytesPerSecond /= 10
			runScript(t, config, func(s *script) {
				s.startWipedLearner()
				stopLoad := s.startCatchUpLoad()
				s.sleepFor(time.Second)
				stopLoad()
				s.require(s.getArchiveBytes(1) > 0 && s.getArchiveBytes(2) > 0, "the archives have %d and %d bytes, expected pages in both", s.getArchiveBytes(1), s.getArchiveBytes(2))
				inject(s)
				s.requireMaxDuration("the deletion", 8*time.Second, s.waitForEmptyArchives)
				s.getMachine(1).disk.isFull, s.getMachine(2).disk.isFull = false, false
			})
		})
	}
}
