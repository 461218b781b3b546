// Package leaderwatch pushes the leader changes of a node's replicas to the clients that wait for one.
//
// A client whose leader is silent leaves one GetRoutes with after_leader_version at another replica's
// node, however many calls and partitions wait. The node answers it with all changes since that
// version. The client's side is in package router.
package leaderwatch

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

const (
	// pushInterval coalesces the changes of one failover or drain.
	pushInterval = 5 * time.Millisecond
	// maxPushCount bounds the answers per pushInterval to about a third of a core.
	maxPushCount = 256
	// maxWatchCount exceeds a node's connections. Further watches are answered at once.
	maxWatchCount = 1 << 16
)

type watch struct {
	version     uint64
	arrivalTime time.Duration
	respond     func(*api.Routes)
}

// Publisher is safe for concurrent use.
type Publisher struct {
	loop *eventloop.Loop

	mutex sync.Mutex
	// Versions count from a random firstVersion, so that those of another process are recognized.
	firstVersion, version uint64
	// hints holds the changes in order, and versions their versions. Responses share its elements.
	hints    []*api.LeaderHint
	versions []uint64
	// latestVersions is indexed by partition ID.
	latestVersions map[uint64]uint64
	// watches is in the order of arrival, and so of version.
	watches []watch
	// pushTime is that of the next scheduled push, or 0.
	pushTime time.Duration
}

// NewPublisher returns a Publisher that answers on loop. seed is a random number.
func NewPublisher(loop *eventloop.Loop, seed uint64) *Publisher {
	return &Publisher{loop: loop, firstVersion: seed>>1 + 1, version: seed>>1 + 1, latestVersions: map[uint64]uint64{}}
}

// RecordLeader takes ownership of hint.
func (p *Publisher) RecordLeader(hint *api.LeaderHint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.version++
	p.hints, p.versions, p.latestVersions[hint.PartitionId] = append(p.hints, hint), append(p.versions, p.version), p.version
	if hints, versions := p.hints, p.versions; len(hints) > 2*len(p.latestVersions) {
		p.hints, p.versions = nil, nil
		for index, hint := range hints {
			if p.latestVersions[hint.PartitionId] == versions[index] {
				p.hints, p.versions = append(p.hints, hint), append(p.versions, versions[index])
			}
		}
	}
	p.schedulePush()
}

// GetVersion returns the version of the latest change.
func (p *Publisher) GetVersion() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.version
}

// HandleWatch calls respond, on any goroutine, with the changes after version.
func (p *Publisher) HandleWatch(version uint64, respond func(*api.Routes)) {
	p.mutex.Lock()
	if version == p.version && len(p.watches) < maxWatchCount {
		defer p.mutex.Unlock()
		p.watches = append(p.watches, watch{version, p.loop.ReadClock(), respond})
		p.schedulePush()
		return
	}
	changes := p.listChanges(version)
	p.mutex.Unlock()
	respond(changes)
}

func (p *Publisher) listChanges(version uint64) *api.Routes {
	if version > p.version {
		version = p.firstVersion
	}
	index := sort.Search(len(p.versions), func(index int) bool { return p.versions[index] > version })
	return &api.Routes{Leaders: slices.Clip(p.hints[index:]), LeaderVersion: p.version}
}

func (p *Publisher) getDueTime(w watch) time.Duration {
	if w.version != p.version {
		return 0
	}
	return w.arrivalTime + api.MaxLeaderWatchDelay
}

func (p *Publisher) schedulePush() {
	if len(p.watches) == 0 {
		return
	}
	if pushTime := max(p.getDueTime(p.watches[0]), p.loop.ReadClock()+pushInterval); p.pushTime == 0 || pushTime < p.pushTime {
		p.pushTime = pushTime
		p.loop.Post(func() { p.loop.After(pushTime-p.loop.Now(), func() { p.pushChanges(pushTime) }) })
	}
}

func (p *Publisher) pushChanges(pushTime time.Duration) {
	var responses []func()
	p.mutex.Lock()
	if p.pushTime == pushTime {
		for len(p.watches) > 0 && len(responses) < maxPushCount && p.getDueTime(p.watches[0]) <= p.loop.Now() {
			respond, changes := p.watches[0].respond, p.listChanges(p.watches[0].version)
			p.watches[0], p.watches = watch{}, p.watches[1:]
			responses = append(responses, func() { respond(changes) })
		}
		p.pushTime = 0
		p.schedulePush()
	}
	p.mutex.Unlock()
	for _, respond := range responses {
		respond()
	}
}
