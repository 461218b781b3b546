package feedclient

import (
	"cmp"
	"time"
)

const (
	// Each poll makes the idle partitions log an entry, so a reader of many polls less often.
	minPollInterval       = 200 * time.Millisecond
	maxPollInterval       = 500 * time.Millisecond
	pollIntervalPerSource = 100 * time.Microsecond
	// maxUnstaggeredCount is the number of sources per node above which one poll of all would delay commits.
	// Below it, phases would only multiply the requests.
	maxUnstaggeredCount = 341
	// phaseCount is a prime, so that each phase has partitions of all nodes and event loops.
	phaseCount = 7
)

// pollSchedule decides when the sources that have caught up are queried again. Partition IDs divide them into
// phases, which a reader of many sources spreads over the poll interval. See journal/change-feed.md.
type pollSchedule struct {
	// nextPhase is due at nextTime.
	nextPhase int
	nextTime  time.Duration
}

// phaseRange is count consecutive phases, modulo phaseCount.
type phaseRange struct{ first, count int }

func (p phaseRange) containsPartition(partitionID uint64) bool {
	return (int(partitionID%phaseCount)+phaseCount-p.first)%phaseCount < p.count
}

// takeDuePhases returns all phases that have become due, so that slow responses do not lengthen the
// interval. fixedInterval, if not 0, replaces the default and makes all phases due together.
func (s *pollSchedule) takeDuePhases(now, fixedInterval time.Duration, sourceCount, nodeCount int) phaseRange {
	if now < s.nextTime {
		return phaseRange{}
	}
	due := phaseRange{first: s.nextPhase, count: phaseCount}
	interval := cmp.Or(fixedInterval, min(max(time.Duration(sourceCount)*pollIntervalPerSource, minPollInterval), maxPollInterval))
	if fixedInterval != 0 || sourceCount <= maxUnstaggeredCount*nodeCount {
		s.nextTime = now + interval
		return due
	}
	phaseInterval, delay := interval/phaseCount, now-s.nextTime
	due.count = int(min(1+delay/phaseInterval, phaseCount))
	s.nextPhase, s.nextTime = (s.nextPhase+due.count)%phaseCount, now+phaseInterval-delay%phaseInterval
	return due
}
