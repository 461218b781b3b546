package kafkasink

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// progressTimer ends a wait for the brokers once they have acknowledged no batch for timeout.
type progressTimer struct {
	mutex   sync.Mutex
	timeout time.Duration
	// timer is nil between waits.
	timer *time.Timer
}

// startWait arranges a call of cancel at the timeout, unless endWait precedes that or timeout is 0.
func (p *progressTimer) startWait(timeout time.Duration, cancel context.CancelCauseFunc) {
	if timeout == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timeout = timeout
	p.timer = time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("the brokers have accepted no record or request for %v: %w", timeout, context.DeadlineExceeded))
	})
}

func (p *progressTimer) endWait() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
}

// OnProduceBatchWritten implements kgo.HookProduceBatchWritten.
func (p *progressTimer) OnProduceBatchWritten(kgo.BrokerMetadata, string, int32, kgo.ProduceBatchMetrics) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer != nil {
		p.timer.Reset(p.timeout)
	}
}
