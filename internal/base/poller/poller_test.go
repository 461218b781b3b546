package poller_test

import (
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/poller"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func startLoops(t *testing.T, loopCount int) (*poller.Poller, []*eventloop.Loop) {
	startTime := time.Now()
	p, err := poller.New(func() time.Duration { return time.Since(startTime) }, loopCount)
	require.NoError(t, err)
	loops := make([]*eventloop.Loop, loopCount)
	for index := range loops {
		loops[index] = p.NewLoop()
	}
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return p, loops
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
	for _, loopCount := range []int{1, 3} {
		_, loops := startLoops(t, loopCount)
		loops[0].Post(func() { loops[0].After(time.Hour, func() {}) })
		var posters sync.WaitGroup
		for posterIndex := range 4 {
			loop := loops[posterIndex%loopCount]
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
}

// Callbacks pass from loop to loop, and some take long enough to wake further workers.
func TestEachLoopRunsOnOneWorkerAtATime(t *testing.T) {
	const loopCount, chainCount, chainLength = 4, 8, 2000
	_, loops := startLoops(t, loopCount)
	var isRunning [loopCount]atomic.Bool
	var chains sync.WaitGroup
	var postCallback func(remainingCount int)
	postCallback = func(remainingCount int) {
		index := rand.N(loopCount)
		loops[index].Post(func() {
			assert.False(t, isRunning[index].Swap(true), "loop %d runs twice", index)
			defer isRunning[index].Store(false)
			if remainingCount%100 == 0 {
				time.Sleep(time.Millisecond)
			}
			if remainingCount == 0 {
				chains.Done()
			} else {
				postCallback(remainingCount - 1)
			}
		})
	}
	chains.Add(chainCount)
	for range chainCount {
		postCallback(chainLength)
	}
	chains.Wait()
}

func TestBlockedLoopsDoNotStopOtherLoopsOrReaders(t *testing.T) {
	p, loops := startLoops(t, 3)
	client, _, _ := connectEcho(t, p, func(*transport.Conn) {})
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			p.WakeWorkerIfStalled()
		}
	}()
	for id := range uint64(20) {
		resumed, fired := make(chan struct{}), make(chan struct{})
		var blocked sync.WaitGroup
		blocked.Add(2)
		for _, loop := range loops[1:] {
			loop.Post(func() {
				blocked.Done()
				<-resumed
			})
		}
		blocked.Wait()
		loops[0].Post(func() { loops[0].After(time.Millisecond, func() { close(fired) }) })
		sendRequest(client, id, 1)
		checkResponse(t, client, id, 1)
		<-fired
		close(resumed)
	}
}

func TestReadersKeepOrderAcrossFrameSizesAndLeaveLoop(t *testing.T) {
	p, _ := startLoops(t, 3)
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
	p, _ := startLoops(t, 1)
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
	p, _ := startLoops(t, 3)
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

// The body runs by itself at first, and as a task of the poller from round 100 on.
func TestWaiterReceivesSignalsAndTimersBeforeAndAfterJoiningPoller(t *testing.T) {
	const roundCount = 2000
	p, loops := startLoops(t, 2)
	waiter, err := poller.NewWaiter()
	require.NoError(t, err)
	var signaledCount atomic.Int64
	sendSignal := func() {
		signaledCount.Add(1)
		waiter.Signal()
	}
	var senders sync.WaitGroup
	waiter.Run(func() {
		for round := range int64(roundCount) {
			if round == 100 {
				waiter.JoinPoller(p)
			}
			if round%2 == 0 {
				senders.Go(sendSignal)
			} else {
				senders.Add(1)
				loops[0].Post(func() {
					defer senders.Done()
					sendSignal()
				})
			}
			waiter.WaitUntil(func() bool { return signaledCount.Load() > round })
			if round%20 == 0 {
				deadline := time.Now().Add(100 * time.Microsecond)
				waiter.SignalAfter(100 * time.Microsecond)
				waiter.WaitUntil(func() bool { return !time.Now().Before(deadline) })
			}
		}
	})
	senders.Wait()
	require.EqualValues(t, roundCount, signaledCount.Load())
	require.NoError(t, waiter.Close())
}
