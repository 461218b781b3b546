package txn

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// contentionPeriod is the duration of one generation of contendedKeys.
	contentionPeriod = 5 * time.Second
	// A generation that reaches maxContendedKeyCount keeps the api.MaxDiagnosticsLimit longest waits.
	maxContendedKeyCount = 4 * api.MaxDiagnosticsLimit
)

// keyContention counts the events of one keyQueue since the last sweep. See api.ContendedKey.
type keyContention struct {
	firstTime, lastTime                time.Duration
	hasEvent                           bool
	waitCount, refusalCount, turnCount uint64
	waitTime, turnTime                 time.Duration
}

// recordEvent returns k, in which the caller counts the event.
func (k *keyContention) recordEvent(now time.Duration) *keyContention {
	if k.lastTime = now; !k.hasEvent {
		k.hasEvent, k.firstTime = true, now
	}
	return k
}

// recordTurn takes the estimated duration, so that one stall does not make a key hot.
func (k *keyContention) recordTurn(now, turnTime time.Duration) {
	k.recordEvent(now).turnCount++
	k.turnTime += turnTime
}

// contendedKeys holds the recent waits of one event loop, by key. It outlasts the Managers.
type contendedKeys struct {
	// generations[0] began at rotationTime.
	generations  [2]map[string]*api.ContendedKey
	rotationTime time.Duration
}

func (k *contendedKeys) rotateIfDue(now time.Duration) {
	switch age := now - k.rotationTime; {
	case k.generations[0] == nil, age >= 2*contentionPeriod:
		k.generations, k.rotationTime = [2]map[string]*api.ContendedKey{{}, nil}, now
	case age >= contentionPeriod:
		k.generations, k.rotationTime = [2]map[string]*api.ContendedKey{{}, k.generations[0]}, k.rotationTime+contentionPeriod
	}
}

// flushContention moves the counts of all queues to the loop's contendedKeys.
func (k *keyQueues) flushContention() {
	if len(k.queuesByKey) == 0 {
		return
	}
	k.contendedKeys.rotateIfDue(k.leader.Loop.Now())
	current := k.contendedKeys.generations[0]
	for key, queue := range k.queuesByKey {
		counts := queue.contention
		if queue.contention = (keyContention{}); !counts.hasEvent {
			continue
		}
		if current[key] == nil {
			current[key] = &api.ContendedKey{Key: queue.key}
		}
		current[key].PartitionId = k.leader.PartitionID
		current[key].AddCounts(&api.ContendedKey{
			WaitCount: counts.waitCount, WaitUs: counts.waitTime.Microseconds(), RefusalCount: counts.refusalCount,
			TurnCount: counts.turnCount, TurnUs: counts.turnTime.Microseconds(), PeriodUs: (counts.lastTime - counts.firstTime).Microseconds(),
		})
	}
	if len(current) >= maxContendedKeyCount {
		kept := map[string]*api.ContendedKey{}
		for _, key := range api.MergeContendedKeys(slices.Collect(maps.Values(current)), api.MaxDiagnosticsLimit) {
			kept[string(key.Key)] = key
		}
		k.contendedKeys.generations[0] = kept
	}
}

func (k *contendedKeys) listLongestWaits(limit int, now time.Duration) []*api.ContendedKey {
	k.rotateIfDue(now)
	return api.MergeContendedKeys(slices.AppendSeq(slices.Collect(maps.Values(k.generations[1])), maps.Values(k.generations[0])), limit)
}
