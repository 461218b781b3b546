package bench

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// regionalStore is an application in the regions a and b behind one load balancer. The
// embedded store holds the clients of b.
type regionalStore struct {
	store
	regionA store
	// lossSignal is closed while the load balancer considers region a lost.
	lossSignal atomic.Pointer[chan struct{}]
	// resubmitCount counts the orders that both regions received, and paidCount those that a had paid.
	resubmitCount, paidCount atomic.Int64
}

func (s *regionalStore) includeRegionA() { s.lossSignal.Store(new(make(chan struct{}))) }

func (s *regionalStore) excludeRegionA() { close(*s.lossSignal.Load()) }

// ExecutePayment sends every second order to region a, and to b if a is lost before it answers.
// Only the order's ledger row keeps both attempts from taking effect.
func (s *regionalStore) ExecutePayment(ctx context.Context, request workload.Request) error {
	lossSignal, isForB := *s.lossSignal.Load(), request.Sequence%2 == 0
	request.ClientIndex = request.ClientIndex / 2 % len(s.clients)
	select {
	case <-lossSignal:
		isForB = true
	default:
	}
	if isForB {
		return s.store.ExecutePayment(ctx, request)
	}
	result := make(chan error, 1)
	go func() { result <- s.regionA.ExecutePayment(ctx, request) }()
	select {
	case err := <-result:
		return err
	case <-lossSignal:
	}
	s.resubmitCount.Add(1)
	err := s.store.ExecutePayment(ctx, request)
	if errors.Is(err, errAlreadyPaid) {
		s.paidCount.Add(1)
		return nil
	}
	return err
}
