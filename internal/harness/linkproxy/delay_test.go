package linkproxy

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func measureTransit(t *testing.T, sender, receiver net.Conn) time.Duration {
	startTime := time.Now()
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	_, err = receiver.Read(make([]byte, 1))
	require.NoError(t, err)
	return time.Since(startTime)
}

func TestDelayNodeDelaysOnlyWhatTheNodeSends(t *testing.T) {
	mesh, forward, backward := connectPair(t)
	const delay = 30 * time.Millisecond
	mesh.DelayNode(1, delay)
	require.GreaterOrEqual(t, measureTransit(t, forward.dialer, forward.acceptor), delay)
	require.GreaterOrEqual(t, measureTransit(t, backward.acceptor, backward.dialer), delay)

	mesh.DelayNode(1, time.Hour)
	require.Less(t, measureTransit(t, backward.dialer, backward.acceptor), time.Hour)
	mesh.Heal()
	require.Less(t, measureTransit(t, forward.dialer, forward.acceptor), time.Hour)
}

// One sleep per read would take at least 256 times the delay.
func TestDelayedStreamIsPipelinedAndComplete(t *testing.T) {
	mesh, forward, _ := connectPair(t)
	const delay = 100 * time.Millisecond
	mesh.SetRoundTrip(2 * delay)
	expected := make([]byte, 256*bufferBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		defer forward.dialer.Close()
		_, _ = forward.dialer.Write(expected[:len(expected)/2])
		mesh.SetRoundTrip(delay)
		_, _ = forward.dialer.Write(expected[len(expected)/2:])
	}()
	received, err := forward.receiveAll(128 * delay)
	require.NoError(t, err)
	require.True(t, received == string(expected), "received %d bytes that differ from the %d sent", len(received), len(expected))
}

func TestCloseEndsDelayedConnections(t *testing.T) {
	mesh, forward, _ := connectPair(t)
	mesh.SetRoundTrip(time.Hour)
	forward.sendAndClose(t, "delayed")
	mesh.Close()
	_, err := forward.receiveAll(time.Minute)
	require.NoError(t, err)
}

func sampleCalibratedRoundTrips(t testing.TB, roundTrip time.Duration, count int) []time.Duration {
	mesh, _, _ := connectPair(t)
	require.NoError(t, mesh.CalibrateRoundTrip(t.Context(), roundTrip))
	samples, err := mesh.collectRoundTrips(t.Context(), count)
	require.NoError(t, err)
	return samples
}

func TestCalibrationShortensRoundTripByAtMostMaxOverhead(t *testing.T) {
	const roundTrip = 5 * time.Millisecond
	require.GreaterOrEqual(t, sampleCalibratedRoundTrips(t, roundTrip, 20)[0], roundTrip-maxOverhead)
}

func BenchmarkRoundTrip(b *testing.B) {
	samples := sampleCalibratedRoundTrips(b, 2*time.Millisecond, b.N)
	b.ReportMetric(samples[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(samples[b.N*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkDelayedStream(b *testing.B) {
	mesh, forward, _ := connectPair(b)
	mesh.SetRoundTrip(2 * time.Millisecond)
	b.SetBytes(bufferBytes)
	go func() {
		defer forward.dialer.Close()
		message := make([]byte, bufferBytes)
		for range b.N {
			_, _ = forward.dialer.Write(message)
		}
	}()
	_, err := io.Copy(io.Discard, forward.acceptor)
	require.NoError(b, err)
}
