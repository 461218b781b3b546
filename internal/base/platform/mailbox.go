package platform

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxReceiveTimeout keeps a deadline from overflowing.
	maxReceiveTimeout = math.MaxInt64 / 2
	// maxIdleTimerDelay bounds for how long the timer of a closed mailbox keeps it from being collected.
	maxIdleTimerDelay = time.Second
)

// mailbox is the Mailbox of a network.
type mailbox struct {
	network *network
	// timer sets signal at timerTime. It outlives a wait, and even the mailbox's reuse, so that it is
	// reset about once per timeout instead of twice per response.
	timer       *time.Timer
	timerTime   time.Duration
	isTimerLong bool
	// sent lists the requests that may be pending on a connection.
	sent []sentRequest
	// unansweredCount is the number of sends that Receive has not returned.
	unansweredCount int
	// signal is set after the fields below change. It may be set spuriously.
	signal chan struct{}

	mutex sync.Mutex
	// deliveries[receivedCount:] wait for Receive.
	deliveries    []Delivery
	receivedCount int
	isWoken       bool
}

type sentRequest struct {
	connection *connection
	id         uint64
	request    *api.Request
}

var mailboxPool = sync.Pool{New: func() any {
	m := &mailbox{signal: make(chan struct{}, 1)}
	m.timer = time.AfterFunc(time.Hour, m.setSignal)
	m.timer.Stop()
	return m
}}

func (m *mailbox) Send(address string, tag uint64, request *api.Request) {
	connection := m.network.selectConnection(address, request)
	if m.replaceQueuedRequest(connection, tag, request) {
		return
	}
	m.unansweredCount++
	if err := connection.send(request, recipient{mailbox: m, tag: tag}); err != nil {
		m.deliver(Delivery{Tag: tag, Err: err, IsUnsent: true})
		return
	}
	m.sent = append(m.sent, sentRequest{connection, request.Id, request})
	m.network.startSilenceWatch()
}

func (m *mailbox) Receive(ctx context.Context, timeout time.Duration) (Delivery, bool) {
	if delivery, ok, isWoken := m.poll(); ok || isWoken {
		return delivery, ok
	}
	now := time.Since(monotonicOrigin)
	for deadline := now + min(timeout, maxReceiveTimeout); now < deadline; now = time.Since(monotonicOrigin) {
		if m.timerTime <= now || m.timerTime > deadline {
			m.timerTime, m.isTimerLong = deadline, deadline-now > maxIdleTimerDelay
			m.timer.Reset(deadline - now)
		}
		select {
		case <-m.signal:
			if delivery, ok, isWoken := m.poll(); ok || isWoken {
				return delivery, ok
			}
		case <-ctx.Done():
			return Delivery{}, false
		}
	}
	return Delivery{}, false
}

// poll consumes the next delivery or, if there is none, a call of Wake.
func (m *mailbox) poll() (delivery Delivery, ok, isWoken bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.receivedCount == len(m.deliveries) {
		m.discardDeliveries()
		isWoken, m.isWoken = m.isWoken, false
		return Delivery{}, false, isWoken
	}
	m.receivedCount++
	m.unansweredCount--
	return m.deliveries[m.receivedCount-1], true, false
}

func (m *mailbox) discardDeliveries() {
	clear(m.deliveries)
	m.deliveries, m.receivedCount = m.deliveries[:0], 0
}

func (m *mailbox) deliver(delivery Delivery) {
	m.mutex.Lock()
	m.deliveries = append(m.deliveries, delivery)
	m.mutex.Unlock()
	m.setSignal()
}

func (m *mailbox) Wake() {
	m.mutex.Lock()
	m.isWoken = true
	m.mutex.Unlock()
	m.setSignal()
}

func (m *mailbox) setSignal() {
	select {
	case m.signal <- struct{}{}:
	default:
	}
}

// Close recycles the mailbox. Connections deliver while they hold their mutex,
// so nothing reaches the mailbox once its requests are cancelled.
func (m *mailbox) Close() {
	if m.unansweredCount > 0 {
		for _, request := range m.sent {
			request.connection.cancel(request.id)
		}
	}
	if m.isTimerLong {
		m.timerTime, m.isTimerLong = 0, false
		m.timer.Stop()
	}
	clear(m.sent)
	m.network, m.sent, m.unansweredCount, m.isWoken = nil, m.sent[:0], 0, false
	m.discardDeliveries()
	mailboxPool.Put(m)
}
