package main

import (
	"context"
	"io"
	"iter"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// startListener serves one connection.
func startListener(t *testing.T, serve func(*net.TCPConn)) (address string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		if tcp, err := listener.AcceptTCP(); err == nil {
			defer tcp.Close()
			serve(tcp)
		}
	}()
	return listener.Addr().String()
}

// startSlowNode answers reads with resultBytes, over a link that carries 1 KiB per 20 ms, and nothing beyond maxBytes.
func startSlowNode(t *testing.T, resultBytes, maxBytes int) (address string) {
	nodeAddress := startListener(t, func(tcp *net.TCPConn) {
		conn, err := new(transport.Acceptor).Accept(t.Context(), tcp)
		for request := new(api.Request); err == nil && conn.Receive(request) == nil; request.Reset() {
			if request.GetRead() != nil {
				conn.Send(&api.Response{Id: request.Id, Result: &api.ReadResult{ResumeKey: make([]byte, resultBytes)}})
				conn.Flush()
			}
		}
	})
	return startListener(t, func(client *net.TCPConn) {
		node, err := net.Dial("tcp", nodeAddress)
		if err != nil {
			return
		}
		defer node.Close()
		go func() { _, _ = io.Copy(node, client) }()
		for buffer := make([]byte, 1<<10); maxBytes > 0 && err == nil; time.Sleep(20 * time.Millisecond) {
			var byteCount int
			byteCount, err = node.Read(buffer)
			_, _ = client.Write(buffer[:byteCount])
			maxBytes -= byteCount
		}
		<-t.Context().Done()
	})
}

func TestProgressTimeoutCountsOnlyLargeResponsesThatArrive(t *testing.T) {
	const timeout, largeBytes = time.Second, 128 << 10
	for _, testCase := range []struct {
		name                  string
		resultBytes, maxBytes int
		expectsTimeout        bool
	}{
		{"large response", largeBytes, 2 * largeBytes, false},
		{"interrupted response", largeBytes, largeBytes / 4, true},
		{"polls", 100, 1 << 30, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			ctx, address := platform.WithTransferMeter(t.Context()), startSlowNode(t, testCase.resultBytes, testCase.maxBytes)
			network := platform.FromContext(ctx).NewNetwork(nil)
			defer network.Close()
			mailbox := network.NewMailbox()
			defer mailbox.Close()
			readLargeResult := func(ctx context.Context) iter.Seq2[int, error] {
				return func(yield func(int, error) bool) {
					var delivery platform.Delivery
					for ctx.Err() == nil && delivery.Err == nil && len(delivery.Response.GetResult().GetResumeKey()) < largeBytes {
						mailbox.Send(address, 1, &api.Request{Body: &api.Request_Read{Read: &api.Read{}}})
						delivery, _ = mailbox.Receive(ctx, time.Minute)
					}
					yield(0, delivery.Err)
				}
			}
			for _, err := range limitProgressWait(ctx, "read", timeout, readLargeResult) {
				if testCase.expectsTimeout {
					require.ErrorContains(t, err, "no progress")
				} else {
					require.NoError(t, err)
				}
			}
		})
	}
}
