package router

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// rangeConfirmationTimeout bounds the wait for one leader in confirmRanges, so that an
// unavailable partition does not stop the search for the route of another.
const rangeConfirmationTimeout = 3 * time.Second

// ErrAbsentPartition reports that the leaders of other partitions cover the key space.
var ErrAbsentPartition = errors.New("the cluster has no such partition")

// CallUnlessAbsent is Call for a user partition that may not exist. Instead of failing with
// ErrUnknownPartition, which unreachable nodes and stale directories cause too, it waits
// until it has the response or can return ErrAbsentPartition.
func (r *Router) CallUnlessAbsent(ctx context.Context, request *api.Request, deadline time.Duration) (*api.Response, error) {
	for {
		response, err := r.Call(ctx, request, deadline)
		if !errors.Is(err, ErrUnknownPartition) && !errors.Is(err, ErrDiscardedSplit) {
			return response, err
		}
		err = r.confirmRanges(ctx)
		switch p := r.cache.findPartition(request.PartitionId); {
		case p != nil && p.hasDescriptor() && !p.isDiscarded.Load(), errors.Is(err, ErrDeadline):
		case err != nil:
			return nil, fmt.Errorf("find partition %d: %w", request.PartitionId, err)
		default:
			return nil, fmt.Errorf("partition %d: %w", request.PartitionId, ErrAbsentPartition)
		}
	}
}

// confirmRanges returns nil once the cache has every user partition that existed before the
// call. It sends an empty Read, since a deposed leader answers Locate with its old range.
func (r *Router) confirmRanges(ctx context.Context) error {
	request := &api.Request{Body: &api.Request_Read{Read: &api.Read{}}}
	_, err := r.rangeSurvey.joinRound(ctx, r, func() (bool, error) {
		return true, r.VisitRange(ctx, nil, nil, request, rangeConfirmationTimeout, func(call *Call) error { return call.Err })
	})
	return err
}

// FindResumedPartition reports whether the leader of a user partition shows an unsafe recovery by an operator.
func (r *Router) FindResumedPartition(ctx context.Context) (isFound bool) {
	// A failed call shows none.
	isFound, _ = r.recoverySurvey.joinRound(ctx, r, func() (isFound bool, err error) {
		err = r.VisitRange(ctx, nil, nil, NewLocateRequest(0), rangeConfirmationTimeout, func(call *Call) error {
			isFound = isFound || call.Response.GetRoute().GetPartition().GetUnsafeRecoveryCount() > 0
			return nil
		})
		return isFound, err
	})
	return isFound
}

// sharedSurvey runs one query of all partitions at a time, for all callers that were waiting when it began.
type sharedSurvey struct {
	mutex     sync.Mutex
	isRunning bool
	// result is that of the round with the number succeededRound.
	startedCount, succeededRound uint64
	result                       bool
}

// joinRound returns the result of a successful round that began after the call, or else that of runRound.
func (s *sharedSurvey) joinRound(ctx context.Context, r *Router, runRound func() (bool, error)) (result bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earlierCount := s.startedCount
	for waitCount := 1; s.isRunning && s.succeededRound <= earlierCount; waitCount++ {
		s.mutex.Unlock()
		err = r.Sleep(ctx, r.GetBackoff(waitCount))
		if s.mutex.Lock(); err != nil {
			return false, err
		}
	}
	if s.succeededRound > earlierCount {
		return s.result, nil
	}
	s.isRunning, s.startedCount = true, s.startedCount+1
	s.mutex.Unlock()
	result, err = runRound()
	s.mutex.Lock()
	if s.isRunning = false; err == nil {
		s.succeededRound, s.result = s.startedCount, result
	}
	return result, err
}
