// Command bare measures the least latency that machines allow a payment: its round trips and
// syncs, without any database.
//
//	bare serve ADDRESS FILE FOLLOWER_ADDRESS FOLLOWER_ADDRESS
//	bare probe RATE DURATION ADDRESS...
//
// A probe reads at one server, or at two for a fifth of its payments, and then commits there. A commit
// waits for that server's sync and for the first of its followers'. For each payment, the probe prints
// its Unix time, and the microseconds of the read, of the commit and of the server's own sync.
package main

import (
	"cmp"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/rpc"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
)

const (
	blockBytes   = 4096
	blockCount   = 256
	requestBytes = 512
	dialTimeout  = time.Second
)

// peer is a server's address with a connection, which a failed call discards.
type peer struct {
	address string
	mutex   sync.Mutex
	client  *rpc.Client
}

func newPeers(addresses []string) (peers []*peer) {
	for _, address := range addresses {
		peers = append(peers, &peer{address: address})
	}
	return peers
}

func (p *peer) connectClient() (*rpc.Client, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.client == nil {
		connection, err := net.DialTimeout("tcp", p.address, dialTimeout)
		if err != nil {
			return nil, err
		}
		p.client = rpc.NewClient(connection)
	}
	return p.client, nil
}

func (p *peer) callMethod(method string) (syncTime time.Duration, err error) {
	client, err := p.connectClient()
	if err != nil {
		return 0, err
	}
	if err = client.Call("Server."+method, make([]byte, requestBytes), &syncTime); err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.client == client {
			p.client, _ = nil, client.Close()
		}
	}
	return syncTime, err
}

// Server holds the methods that probes and other servers call.
type Server struct {
	file      *os.File
	followers []*peer
}

// Read answers at once.
func (*Server) Read([]byte, *time.Duration) error { return nil }

// Append durably overwrites one block.
func (s *Server) Append(_ []byte, syncTime *time.Duration) error {
	startTime := time.Now()
	_, err := s.file.WriteAt(make([]byte, blockBytes), rand.Int64N(blockCount)*blockBytes)
	*syncTime = time.Since(startTime)
	return err
}

// Commit is Append on this server and on the faster of its followers.
func (s *Server) Commit(request []byte, syncTime *time.Duration) error {
	results := make(chan error, len(s.followers))
	for _, follower := range s.followers {
		go func() {
			_, err := follower.callMethod("Append")
			results <- err
		}()
	}
	return cmp.Or(s.Append(request, syncTime), <-results)
}

func serveRequests(address, path string, followers []*peer) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := file.Write(make([]byte, blockCount*blockBytes)); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	if err := rpc.Register(&Server{file, followers}); err != nil {
		return err
	}
	rpc.Accept(listener)
	return nil
}

// callAll returns the time until all targets have answered, and the sync time of the first.
func callAll(targets []*peer, method string) (duration, syncTime time.Duration, err error) {
	var group errgroup.Group
	startTime, syncTimes := time.Now(), make([]time.Duration, len(targets))
	for index, target := range targets {
		group.Go(func() (err error) {
			syncTimes[index], err = target.callMethod(method)
			return err
		})
	}
	err = group.Wait()
	return time.Since(startTime), syncTimes[0], err
}

// printPayment prints nothing if a server is unreachable.
func printPayment(servers []*peer) {
	targets, startTime := []*peer{servers[rand.N(len(servers))]}, time.Now()
	if rand.Float64() < bench.StandardCrossPartitionFraction {
		targets = append(targets, servers[rand.N(len(servers))])
	}
	readTime, _, readErr := callAll(targets, "Read")
	if commitTime, syncTime, err := callAll(targets, "Commit"); readErr == nil && err == nil {
		fmt.Println(startTime.Unix(), readTime.Microseconds(), commitTime.Microseconds(), syncTime.Microseconds())
	}
}

func probeServers(rateText, durationText string, servers []*peer) error {
	rate, rateErr := strconv.ParseFloat(rateText, 64)
	duration, durationErr := time.ParseDuration(durationText)
	if err := cmp.Or(rateErr, durationErr); err != nil {
		return err
	}
	if _, _, err := callAll(servers, "Commit"); err != nil {
		log.Print(err)
	}
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		go printPayment(servers)
		time.Sleep(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	}
	return nil
}

func main() {
	if len(os.Args) < 5 {
		log.Fatalf("got %d arguments, expected serve ADDRESS FILE FOLLOWER... or probe RATE DURATION ADDRESS...", len(os.Args)-1)
	}
	run := probeServers
	if os.Args[1] == "serve" {
		run = serveRequests
	}
	if err := run(os.Args[2], os.Args[3], newPeers(os.Args[4:])); err != nil {
		log.Fatal(err)
	}
}
