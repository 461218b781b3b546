// Package quota divides a memory budget among connections by back-pressure: work
// that does not fit waits, and waiting connections take turns.
//
// All methods are safe for concurrent use.
package quota

import (
	"context"
	"sync"
	"sync/atomic"
)

// Pool is a budget of bytes. It and each of its accounts may be exceeded by one
// reservation, so that a reservation of any size is eventually granted.
type Pool struct {
	capacity, accountCapacity int64
	usedBytes                 atomic.Int64

	mutex sync.Mutex
	// waiting holds the accounts that have waiters, in the order of their turns.
	waiting []*Account
}

// NewPool returns a pool of capacity bytes, of which one account may use accountCapacity.
func NewPool(capacity, accountCapacity int) *Pool {
	return &Pool{capacity: int64(capacity), accountCapacity: int64(accountCapacity)}
}

// IsFull reports whether every new reservation would wait.
func (p *Pool) IsFull() bool { return p.usedBytes.Load() >= p.capacity }

// NewAccount returns the share of one connection. It needs no closing.
func (p *Pool) NewAccount() *Account { return &Account{pool: p} }

// Account is one connection's share of a Pool. Every byte that it is granted or
// charged must be released.
type Account struct {
	pool *Pool
	// usedBytes and waiters belong to the pool's mutex.
	usedBytes   int64
	waiters     []waiter
	waiterCount atomic.Int64
}

type waiter struct {
	byteCount int
	granted   func()
}

// GetWaiterCount returns the number of reservations that are not yet granted.
func (a *Account) GetWaiterCount() int { return int(a.waiterCount.Load()) }

// TryReserve reports whether byteCount bytes are granted at once.
func (a *Account) TryReserve(byteCount int) (isGranted bool) { return a.Reserve(byteCount, nil) }

// Reserve is like TryReserve, but after false it calls granted, if not nil, once the bytes
// are granted. granted runs on any goroutine, and must not block.
func (a *Account) Reserve(byteCount int, granted func()) (isGranted bool) {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(a.waiters) == 0 && a.hasRoom():
		a.addBytes(byteCount)
		return true
	case granted == nil:
		return false
	case len(a.waiters) == 0:
		p.waiting = append(p.waiting, a)
	}
	a.waiters = append(a.waiters, waiter{byteCount, granted})
	a.waiterCount.Add(1)
	return false
}

// Wait blocks until byteCount bytes are granted. After an error nothing is to be released.
func (a *Account) Wait(ctx context.Context, byteCount int) error {
	if a.TryReserve(byteCount) {
		return nil
	}
	// isDecided is set by the grant or by the end of ctx, whichever comes first.
	var isDecided atomic.Bool
	granted := make(chan struct{})
	isGranted := a.Reserve(byteCount, func() {
		if isDecided.Swap(true) {
			go a.Release(byteCount)
		}
		close(granted)
	})
	if isGranted {
		return nil
	}
	select {
	case <-granted:
	case <-ctx.Done():
		if !isDecided.Swap(true) {
			return ctx.Err()
		}
	}
	return nil
}

// Release returns byteCount bytes.
func (a *Account) Release(byteCount int) { a.Charge(-byteCount) }

// Charge accounts for memory that is already in use, without waiting. A negative
// byteCount releases bytes.
func (a *Account) Charge(byteCount int) {
	p := a.pool
	p.mutex.Lock()
	a.addBytes(byteCount)
	callbacks := p.grantWaiters()
	p.mutex.Unlock()
	for _, granted := range callbacks {
		granted()
	}
}

func (a *Account) hasRoom() bool { return a.usedBytes < a.pool.accountCapacity && !a.pool.IsFull() }

func (a *Account) addBytes(byteCount int) {
	a.usedBytes += int64(byteCount)
	a.pool.usedBytes.Add(int64(byteCount))
}

// grantWaiters serves one waiter per account and turn, and returns their callbacks.
func (p *Pool) grantWaiters() (callbacks []func()) {
	for skippedCount := 0; skippedCount < len(p.waiting) && !p.IsFull(); {
		a := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		if skippedCount++; a.hasRoom() {
			first := a.waiters[0]
			a.waiters[0], a.waiters = waiter{}, a.waiters[1:]
			a.waiterCount.Add(-1)
			a.addBytes(first.byteCount)
			callbacks, skippedCount = append(callbacks, first.granted), 0
		}
		if len(a.waiters) > 0 {
			p.waiting = append(p.waiting, a)
		}
	}
	return callbacks
}
