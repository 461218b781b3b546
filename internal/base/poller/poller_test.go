package poller_test

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/poller"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func startLoop(t *testing.T) (*poller.Poller, *eventloop.Loop) {
	p, err := poller.New()
	require.NoError(t, err)
	startTime := time.Now()
	loop := eventloop.New(func() time.Duration { return time.Since(startTime) }, p.Wake)
	go p.Run(t.Context(), loop)
	return p, loop
}

// connectEcho returns both ends of a connection that p reads. Its reader calls observe for each
// request and returns the first key in an error message. ended receives the reader's error.
func connectEcho(t *testing.T, p *poller.Poller, observe func(*transport.Conn)) (client, server *transport.Conn, ended chan error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, ended := make(chan *transport.Conn), make(chan error, 1)
	go func() {
		conn, err := transport.Dial(t.Context(), listener.Addr().String(), transport.DialOptions{})
		assert.NoError(t, err)
		dialed <- conn
	}()
	tcp, err := listener.AcceptTCP()
	require.NoError(t, err)
	server, err = new(transport.Acceptor).Accept(t.Context(), tcp)
	require.NoError(t, err)
	socket, err := tcp.SyscallConn()
	require.NoError(t, err)
	reader := p.NewReader(socket)
	server.SetReadScheduler(reader)
	reader.Start(func() {
		for {
			request := &api.Request{}
			if err := server.Receive(request); err != nil {
				ended <- err
				return
			}
			observe(server)
			server.Send(&api.Response{Id: request.Id, Error: &api.Error{Message: string(request.GetRead().Keys[0])}})
			server.Flush()
		}
	})
	client = <-dialed
	t.Cleanup(client.Abort)
	t.Cleanup(server.Abort)
	return client, server, ended
}

func sendRequest(client *transport.Conn, id uint64, keyBytes int) {
	client.Send(&api.Request{Id: id, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{make([]byte, keyBytes)}}}})
	client.Flush()
}

func checkResponse(t *testing.T, client *transport.Conn, id uint64, keyBytes int) {
	response := &api.Response{}
	assert.NoError(t, client.Receive(response))
	assert.Equal(t, []any{id, keyBytes}, []any{response.Id, len(response.GetError().GetMessage())})
}

func TestRunWakesForCallbacksAndTimers(t *testing.T) {
	_, loop := startLoop(t)
	loop.Post(func() { loop.After(time.Hour, func() {}) })
	var posters sync.WaitGroup
	for range 4 {
		posters.Go(func() {
			for index := range time.Duration(1000) {
				fired := make(chan struct{})
				loop.Post(func() { loop.After(index%50*time.Microsecond, func() { close(fired) }) })
				<-fired
			}
		})
	}
	posters.Wait()
}

func TestReadersKeepOrderAcrossFrameSizesAndLeaveLoop(t *testing.T) {
	p, _ := startLoop(t)
	sizes := []int{1, 2030, 2048, 100, 70_000, 1, 300_000, 5, 3 << 20, 1}
	var clients sync.WaitGroup
	for index := range 8 {
		client, _, _ := connectEcho(t, p, func(conn *transport.Conn) {
			if index%2 == 0 {
				conn.LeaveLoop()
			}
		})
		clients.Go(func() {
			for id, size := range sizes {
				sendRequest(client, uint64(id), size)
			}
			for id, size := range sizes {
				checkResponse(t, client, uint64(id), size)
			}
			for id := range uint64(200) {
				sendRequest(client, id, 1)
				checkResponse(t, client, id, 1)
			}
		})
	}
	clients.Wait()
}

func TestBlockedReaderAndSlowClientDoNotStopLoop(t *testing.T) {
	const requestCount, keyBytes = 200, 100_000
	p, _ := startLoop(t)
	blocked, resumed := make(chan struct{}), make(chan struct{})
	waiting, _, _ := connectEcho(t, p, func(conn *transport.Conn) {
		conn.LeaveLoop()
		close(blocked)
		<-resumed
	})
	sendRequest(waiting, 1, 1)
	<-blocked
	slow, slowServer, _ := connectEcho(t, p, func(*transport.Conn) {})
	for id := range uint64(requestCount) {
		sendRequest(slow, id, keyBytes)
	}
	require.Eventually(t, func() bool { return slowServer.GetBufferedBytes() > 1<<20 }, time.Minute, time.Millisecond)

	other, _, _ := connectEcho(t, p, func(*transport.Conn) {})
	sendRequest(other, 1, 1)
	checkResponse(t, other, 1, 1)

	close(resumed)
	checkResponse(t, waiting, 1, 1)
	for id := range uint64(requestCount) {
		checkResponse(t, slow, id, keyBytes)
	}
}

// Each connection reuses the descriptor of an earlier one, whose reader may still be ending.
func TestReaderEndsWhenEitherSideCloses(t *testing.T) {
	p, _ := startLoop(t)
	var results []chan error
	for index := range 200 {
		client, server, ended := connectEcho(t, p, func(*transport.Conn) {})
		if index%3 != 0 {
			sendRequest(client, 1, 1)
			checkResponse(t, client, 1, 1)
		}
		[]*transport.Conn{client, server}[index%2].Abort()
		results = append(results, ended)
	}
	for _, ended := range results {
		require.Error(t, <-ended)
	}
}
