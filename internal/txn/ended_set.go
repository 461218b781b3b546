package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// endedSet holds the transactions that have recently ended without a log entry, so that a
// late first statement does not open them again.
type endedSet struct {
	// generations[0] began at rotationTime.
	generations  [2]map[api.TransactionID]struct{}
	rotationTime time.Duration
}

func (s *endedSet) addID(id api.TransactionID) {
	if s.generations[0] == nil {
		s.generations[0] = make(map[api.TransactionID]struct{})
	}
	s.generations[0][id] = struct{}{}
}

func (s *endedSet) hasID(id api.TransactionID) bool {
	_, isRecent := s.generations[0][id]
	_, isOlder := s.generations[1][id]
	return isRecent || isOlder
}

func (s *endedSet) countIDs() int { return len(s.generations[0]) + len(s.generations[1]) }

// rotateIfDue is part of each sweep. A rollback overtakes a first statement for as long as that is
// queued, so the older generation stays until all requests that arrived during it have run.
func (s *endedSet) rotateIfDue(loop *eventloop.Loop) {
	now := loop.Now()
	queueDelay := max(loop.GetClassDelay(eventloop.ClassStarted), loop.GetClassDelay(eventloop.ClassNew),
		loop.GetClassDelay(eventloop.ClassSingle), loop.GetClassDelay(eventloop.ClassBulk))
	if queueDelay < now-s.rotationTime {
		s.generations[0], s.generations[1], s.rotationTime = nil, s.generations[0], now
	}
}
