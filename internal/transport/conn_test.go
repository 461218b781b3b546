package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, messageCount = 4, 120
	sizes := []int{0, 100, idleReadBytes - 12, idleReadBytes, 10, pooledBytes - 15, pooledBytes, 1, maxInlineBytes + 1, 300}
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		client, server := connectPair(t, config)
		var senders sync.WaitGroup
		defer senders.Wait()
		for sender := range uint64(senderCount) {
			senders.Go(func() {
				for index := range messageCount {
					request := newRequest(uint64(index), sizes[index%len(sizes)])
					request.PartitionId = sender
					client.Send(request)
					client.Flush()
				}
			})
		}
		var nextIndex [senderCount]int
		for range senderCount * messageCount {
			var actual api.Request
			require.NoError(t, server.Receive(&actual))
			index := nextIndex[actual.PartitionId]
			nextIndex[actual.PartitionId]++
			expected := newRequest(uint64(index), sizes[index%len(sizes)])
			expected.PartitionId = actual.PartitionId
			if !proto.Equal(&actual, expected) {
				t.Fatalf("sender %d: received message %d with %d bytes, expected message %d with %d bytes",
					actual.PartitionId, actual.Id, proto.Size(&actual), index, proto.Size(expected))
			}
		}
	})
}

func TestSmallMessagesToManyConnectionsTakeLittleMemory(t *testing.T) {
	const connectionCount, maxBytesPerConnection = 3000, 4 << 10
	capacityBytes := 0
	for range connectionCount {
		conn := &Conn{maxSendBytes: pooledBytes}
		require.NoError(t, conn.Enqueue(newRequest(1, 100)))
		capacityBytes += cap(conn.pending[0].data)
	}
	require.LessOrEqual(t, capacityBytes, connectionCount*maxBytesPerConnection)
}

func TestCloseTransmitsBufferedMessages(t *testing.T) {
	const messageCount = 8
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		client, server := connectPair(t, config)
		for id := range uint64(messageCount) {
			client.Send(newRequest(id, 64<<10))
		}
		go client.Close()
		for range messageCount {
			require.NoError(t, server.Receive(&api.Request{}))
		}
		if err := server.Receive(&api.Request{}); !errors.Is(err, io.EOF) {
			t.Errorf("Receive after the last message = %v, expected EOF", err)
		}
	})
}

func TestCloseReturnsWhenReceiverDoesNotRead(t *testing.T) {
	client, _ := connectPair(t, nil)
	for id := range uint64(32) {
		client.Send(newRequest(id, 1<<20))
	}
	require.NoError(t, client.Close())
	if err := client.Enqueue(newRequest(0, 0)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Enqueue after Close = %v, expected net.ErrClosed", err)
	}
}

func TestOverflowClosesConnectionWithoutBlocking(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		_, server := connectPair(t, config)
		response := &api.Response{Outcome: &api.Outcome{Key: make([]byte, 1<<20)}}
		for range 2 * maxBufferedBytes >> 20 {
			server.Send(response)
			server.Flush()
		}
		if err := server.Receive(&api.Request{}); !errors.Is(err, ErrOverflow) {
			t.Errorf("Receive = %v, expected ErrOverflow", err)
		}
		if byteCount := server.GetBufferedBytes(); byteCount != 0 {
			t.Errorf("closed connection buffers %d bytes, expected 0", byteCount)
		}
	})
}

func TestLongSendQueueUsesBuffersOfBoundedSize(t *testing.T) {
	const messageCount, messageBytes = 1000, 10_000
	client, server := connectPair(t, nil)
	for id := range uint64(messageCount) {
		client.Send(newRequest(id, messageBytes))
	}
	for _, queued := range client.pending {
		if cap(queued.data) > maxPooledBytes {
			t.Fatalf("a buffer has grown to %d bytes, expected at most %d", cap(queued.data), maxPooledBytes)
		}
	}
	client.Flush()
	for id := range uint64(messageCount) {
		var request api.Request
		if err := server.Receive(&request); err != nil || request.Id != id {
			t.Fatalf("Receive = request %d, %v, expected request %d", request.Id, err, id)
		}
	}
}

func TestEnqueueRejectsOversizedMessageOnly(t *testing.T) {
	client, server := connectPair(t, nil)
	if err := client.Enqueue(newRequest(1, api.MaxRequestBytes)); !errors.As(err, new(*FrameSizeError)) {
		t.Fatalf("Enqueue = %v, expected a FrameSizeError", err)
	}
	client.Send(newRequest(2, 1))
	client.Flush()
	var request api.Request
	if err := server.Receive(&request); err != nil || request.Id != 2 {
		t.Errorf("Receive = request %d, %v, expected request 2", request.Id, err)
	}
}

// BenchmarkEcho measures round trips of 200 bytes, with one or 64 in flight.
func BenchmarkEcho(b *testing.B) {
	for name, config := range map[string]*tls.Config{"plaintext": nil, "TLS": newTLSConfig(b)} {
		for mode, batchSize := range map[string]int{"single": 1, "batched": 64} {
			b.Run(name+"/"+mode, func(b *testing.B) {
				client, server := connectPair(b, config)
				go func() {
					var request api.Request
					for count := 1; server.Receive(&request) == nil; count++ {
						server.Send(&api.Response{Id: request.Id, Outcome: &api.Outcome{Key: request.GetSplit().Key}})
						if count%batchSize == 0 {
							server.Flush()
						}
					}
				}()
				request := newRequest(1, 200)
				for count := 1; b.Loop(); count++ {
					client.Send(request)
					if count%batchSize == 0 {
						client.Flush()
						for range batchSize {
							require.NoError(b, client.Receive(&api.Response{}))
						}
					}
				}
			})
		}
	}
}
