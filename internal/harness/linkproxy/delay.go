package linkproxy

import (
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// calibrationRoundTrip is long enough for the processors to become idle, as they
	// do between two messages.
	calibrationRoundTrip   = 2 * time.Millisecond
	calibrationSampleCount = 100
	// maxOverhead keeps a busy moment during the calibration from shortening a whole run.
	maxOverhead = 500 * time.Microsecond
)

// delays holds the one-way delays of a Mesh in nanoseconds.
type delays struct {
	timer  *preciseTimer
	common atomic.Int64
	// bySender is added to common. Its keys do not change.
	bySender map[uint64]*atomic.Int64
}

func newDelays(timer *preciseTimer, nodeIDs []uint64) *delays {
	d := &delays{timer: timer, bySender: map[uint64]*atomic.Int64{clientID: {}}}
	for _, nodeID := range nodeIDs {
		d.bySender[nodeID] = &atomic.Int64{}
	}
	return d
}

func (d *delays) getDelay(senderID uint64) time.Duration {
	return time.Duration(d.common.Load() + d.bySender[senderID].Load())
}

// SetRoundTrip delays each direction of every link by half of roundTrip.
func (m *Mesh) SetRoundTrip(roundTrip time.Duration) { m.delays.common.Store(int64(roundTrip / 2)) }

// CalibrateRoundTrip is SetRoundTrip less the time that a proxy itself adds to a
// round trip, mostly by waking threads. It measures that time first.
func (m *Mesh) CalibrateRoundTrip(ctx context.Context, roundTrip time.Duration) error {
	m.SetRoundTrip(calibrationRoundTrip)
	samples, err := m.collectRoundTrips(ctx, calibrationSampleCount)
	if err != nil {
		return err
	}
	// The lower quartile is hardly affected by other processes.
	overhead := min(samples[len(samples)/4]-calibrationRoundTrip, maxOverhead)
	m.SetRoundTrip(max(roundTrip-overhead, 0))
	return nil
}

// collectRoundTrips returns count samples in ascending order.
func (m *Mesh) collectRoundTrips(ctx context.Context, count int) (samples []time.Duration, err error) {
	sampleCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = m.SampleRoundTrips(sampleCtx, 0, func(sample time.Duration) {
		if samples = append(samples, sample); len(samples) == count {
			cancel()
		}
	})
	slices.Sort(samples)
	return samples, cmp.Or(err, ctx.Err())
}

// DelayNode adds delay to everything that a node sends to its peers and clients.
func (m *Mesh) DelayNode(nodeID uint64, delay time.Duration) {
	m.delays.bySender[nodeID].Store(int64(delay))
}

// SampleRoundTrips echoes one byte per interval through a further proxy with the
// delay of SetRoundTrip, and passes each round trip to record. It runs until ctx ends.
func (m *Mesh) SampleRoundTrips(ctx context.Context, interval time.Duration, record func(time.Duration)) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var listeners [2]net.Listener
	for index := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners[index] = listener
	}
	echoListener, proxyListener := listeners[0], listeners[1]
	proxy := newProxy(link{clientID, clientID}, proxyListener, echoListener.Addr().String(), m.delays)
	tasks.Go(func() { proxy.serve(ctx, &tasks) })
	tasks.Go(func() {
		if conn, err := echoListener.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn) // An error ends the exchange below.
		}
	})
	conn, err := net.Dial("tcp", proxyListener.Addr().String())
	if err != nil {
		return err
	}
	defer conn.Close()
	// The first exchange includes the handshake.
	for isFirst := true; wait.Sleep(ctx, interval) == nil; isFirst = false {
		startTime := time.Now()
		if err := exchangeByte(conn); ctx.Err() != nil {
			break
		} else if err != nil {
			return err
		}
		if !isFirst {
			record(time.Since(startTime))
		}
	}
	return nil
}

func exchangeByte(conn net.Conn) error {
	var message [1]byte
	if _, err := conn.Write(message[:]); err != nil {
		return err
	}
	_, err := conn.Read(message[:])
	return err
}
