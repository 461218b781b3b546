// Package digest computes the digests with which package replicacheck compares replicas.
//
// A check is first registered at each replica, by an api.GetDigest. The leader then logs its ID. A
// replica that awaits that ID fixes a view of the engine when it applies the entry, and hashes the
// view outside the loop. Any other replica ignores the entry, so a replay or a catch-up costs nothing.
// A check lives only in memory, and ends when its requests stop.
//
// Each loop has one Service. Only Pacer is safe for concurrent use.
package digest

import (
	"maps"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// stepBytes takes about a millisecond.
	stepBytes = 256 << 10
	// idleTimeout exceeds the failover for which the check's entry may wait.
	idleTimeout = 15 * time.Second
	// maxWait is how long a request may wait for the end of its check.
	maxWait = time.Second
	// maxCheckCount bounds the views, and the digests of up to 1 MiB, that one loop holds.
	maxCheckCount = 32
	// minBytesPerSecond bounds the time for which one step delays the node's other checks.
	minBytesPerSecond = 1 << 20
)

// Pacer spaces the steps of all checks on one node.
type Pacer struct {
	mutex    sync.Mutex
	nextTime time.Duration
}

// reserveDelay returns how long to wait after a step that is to take duration at its check's rate.
func (p *Pacer) reserveDelay(startTime, duration, now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextTime = max(p.nextTime, startTime) + duration
	return max(p.nextTime-now, 0)
}

// Service holds the checks of one loop.
type Service struct {
	loop    *eventloop.Loop
	runtime env.Runtime
	pacer   *Pacer
	checks  map[checkKey]*check
}

type checkKey struct{ partitionID, checkID uint64 }

type check struct {
	bytesPerSecond uint64
	requestTime    time.Duration
	// digest is the current answer. It is replaced, never modified.
	digest *api.ReplicaDigest
	// respond is that of the waiting request, or nil.
	respond func(*api.Response)
}

// NewService returns the service of loop.
func NewService(loop *eventloop.Loop, runtime env.Runtime, pacer *Pacer) *Service {
	return &Service{loop: loop, runtime: runtime, pacer: pacer, checks: map[checkKey]*check{}}
}

// HandleRequest registers the check of request, if it is new, and answers with its progress.
func (s *Service) HandleRequest(request *api.GetDigest, respond func(*api.Response)) {
	key := checkKey{request.PartitionId, request.CheckId}
	c := s.checks[key]
	if c == nil {
		if len(s.checks) >= maxCheckCount && !s.evictIdleChecks() {
			refusal := api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "the event loop of partition %d has %d checks in progress", key.partitionID, maxCheckCount)
			refusal.Error.LimitReached = true
			respond(refusal)
			return
		}
		c = &check{bytesPerSecond: max(request.BytesPerSecond, minBytesPerSecond), digest: &api.ReplicaDigest{}}
		s.checks[key] = c
		s.loop.After(idleTimeout, func() { s.expireCheck(key, c) })
	}
	s.answerRequest(key, c)
	if c.requestTime, c.respond = s.loop.Now(), respond; !request.Waits || c.digest.IsComplete {
		s.answerRequest(key, c)
		return
	}
	s.loop.After(maxWait, func() { s.answerRequest(key, c) })
}

// evictIdleChecks ends the checks that no request has waited for recently, and reports whether there were any.
// Most are those of failed attempts. The checker of any other repeats it.
func (s *Service) evictIdleChecks() (isEvicted bool) {
	count := len(s.checks)
	maps.DeleteFunc(s.checks, func(_ checkKey, c *check) bool { return s.loop.Now()-c.requestTime > 2*maxWait })
	return len(s.checks) < count
}

// answerRequest ends a check whose complete digest it sends.
func (s *Service) answerRequest(key checkKey, c *check) {
	if c.respond == nil {
		return
	}
	c.respond(&api.Response{Digest: c.digest})
	if c.respond = nil; c.digest.IsComplete {
		delete(s.checks, key)
	}
}

func (s *Service) expireCheck(key checkKey, c *check) {
	if s.checks[key] != c {
		return
	}
	if remaining := c.requestTime + idleTimeout - s.loop.Now(); remaining > 0 {
		s.loop.After(remaining, func() { s.expireCheck(key, c) })
	} else {
		delete(s.checks, key)
	}
}

// StartCheck must directly follow the application of an entry with checkID to state.
func (s *Service) StartCheck(checkID uint64, state *storage.Partition) {
	key := checkKey{state.State.Partition.Id, checkID}
	// A resent api.LogCheck adds a second entry.
	if c := s.checks[key]; c != nil && c.digest.Index == 0 {
		c.digest = &api.ReplicaDigest{Index: state.State.AppliedIndex}
		s.runStep(key, c, state.NewDigester())
	}
}

// runStep owns digester.
func (s *Service) runStep(key checkKey, c *check, digester *storage.Digester) {
	if s.checks[key] != c {
		digester.Close()
		return
	}
	startTime := s.loop.Now()
	s.runtime.Go(func() {
		byteCount, digest := digester.ReadStep(stepBytes)
		s.loop.Schedule(eventloop.ClassBulk, func() {
			duration := time.Duration(float64(byteCount) / float64(c.bytesPerSecond) * float64(time.Second))
			s.loop.After(s.pacer.reserveDelay(startTime, duration, s.loop.Now()), func() {
				if digest == nil {
					s.runStep(key, c, digester)
					return
				}
				digester.Close()
				c.digest = digest
				s.answerRequest(key, c)
			})
		})
	})
}
