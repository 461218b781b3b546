// Command driver measures the pause of a partition after a SIGTERM to the target of its switch.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

const (
	linkLatency = 2 * time.Millisecond
	// signalDelay lets the target handle SIGTERM before it receives TakeOver.
	signalDelay      = 30 * time.Millisecond
	lockCount        = 400
	transactionCount = 8000
)

func checkSetup(err error) {
	if err != nil {
		fmt.Println("SET-UP FAILED:", err)
		os.Exit(2)
	}
}

func listenOnLoopback() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkSetup(err)
	return listener
}

// startProxy forwards all bytes once and in order, after linkLatency and after observeMessage has returned.
func startProxy(destination string, observeMessage func(*api.PeerMessage)) (address string) {
	listener := listenOnLoopback()
	go func() {
		for {
			source, err := listener.Accept()
			checkSetup(err)
			go forwardConnection(source, destination, observeMessage)
		}
	}()
	return listener.Addr().String()
}

func readMessage(source io.Reader, headerBytes int, getLength func([]byte) int) ([]byte, error) {
	data := make([]byte, headerBytes)
	if _, err := io.ReadFull(source, data); err != nil {
		return nil, err
	}
	data = append(data, make([]byte, getLength(data))...)
	_, err := io.ReadFull(source, data[headerBytes:])
	return data, err
}

func forwardConnection(source net.Conn, address string, observeMessage func(*api.PeerMessage)) {
	defer source.Close()
	destination, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() { io.Copy(source, destination); source.Close() }()
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 1<<16)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueTime))
			destination.Write(next.data)
		}
	}()
	data, err := readMessage(source, 6, func(header []byte) int { return int(binary.BigEndian.Uint16(header[4:])) })
	for err == nil {
		chunks <- chunk{data, time.Now().Add(linkLatency)}
		data, err = readMessage(source, 4, func(header []byte) int { return int(binary.BigEndian.Uint32(header)) })
		if message := new(api.PeerMessage); err == nil && api.Unmarshal(data[4:], message) == nil {
			observeMessage(message)
		}
	}
}

func main() {
	var addresses []string
	for range 3 {
		listener := listenOnLoopback()
		addresses = append(addresses, listener.Addr().String())
		listener.Close()
	}
	runCommand := func(arguments ...string) {
		output, err := exec.Command(os.Getenv("HANDOFFDB_BINARY"), append(arguments, "--endpoints", strings.Join(addresses, ","), "--timeout", "30s")...).CombinedOutput()
		if err != nil {
			checkSetup(fmt.Errorf("%v: %w: %s", arguments, err, output))
		}
	}
	var isArmed atomic.Bool
	takeOverSent := make(chan struct{})
	observeMessage := func(message *api.PeerMessage) {
		if message.GetTakeOver() != nil && isArmed.Swap(false) {
			close(takeOverSent)
			time.Sleep(signalDelay)
		}
	}
	getDirectory := func(nodeID int) string {
		return filepath.Join(os.Getenv("WORK_DIRECTORY"), fmt.Sprint("node-", nodeID))
	}
	startNode := func(nodeID int, flags ...string) *exec.Cmd {
		server := exec.Command(os.Getenv("HANDOFFDB_BINARY"), append([]string{"server", "--cluster-id", "wallet", "--node-id", fmt.Sprint(nodeID),
			"--data-dir", getDirectory(nodeID), "--listen", addresses[nodeID-1], "--partitions", "1", "--cache-size", "64MiB",
			"--initial-nodes", fmt.Sprintf("1=%s,2=%s,3=%s", addresses[0], addresses[1], addresses[2])}, flags...)...)
		logFile, err := os.Create(getDirectory(nodeID) + ".log")
		checkSetup(err)
		server.Stderr = logFile
		checkSetup(server.Start())
		return server
	}
	servers := map[int]*exec.Cmd{}
	for nodeID := 1; nodeID <= 3; nodeID++ {
		var flags []string
		for index, address := range addresses {
			if index+1 != nodeID {
				flags = append(flags, "--peer-address", fmt.Sprintf("%d=%s", index+1, startProxy(address, observeMessage)))
			}
		}
		servers[nodeID] = startNode(nodeID, flags...)
	}
	runCommand("cluster", "init")
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	database, err := client.Connect(ctx, client.Config{Endpoints: addresses, DisableRebuild: true})
	checkSetup(err)
	checkSetup(database.Put(ctx, []byte("ready"), nil))
	time.Sleep(2 * time.Second)
	// Node 2 then leads no partition, as after a restart.
	runCommand("node", "drain", "2")
	runCommand("node", "undrain", "2")
	runCommand("partition", "transfer-leader", "1", "--to", "1")
	time.Sleep(500 * time.Millisecond)
	var transactions []*client.Txn
	for index := range transactionCount {
		txn := database.Begin()
		var keys [][]byte
		for keyIndex := range lockCount {
			keys = append(keys, fmt.Appendf(nil, "account-%d-%d", keyIndex, index))
		}
		_, err := txn.GetMany(ctx, keys...)
		checkSetup(err)
		transactions = append(transactions, txn)
	}
	var isStopped atomic.Bool
	maxLatencies := make(chan time.Duration)
	go func() {
		var maxLatency time.Duration
		for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
			startTime := time.Now()
			checkSetup(database.Put(ctx, []byte("payment"), nil))
			maxLatency = max(maxLatency, time.Since(startTime))
		}
		maxLatencies <- maxLatency
	}()
	isArmed.Store(true)
	transfer := exec.Command(os.Getenv("HANDOFFDB_BINARY"), "partition", "transfer-leader", "1", "--to", "2", "--endpoints", addresses[0], "--timeout", "60s")
	checkSetup(transfer.Start())
	select {
	case <-takeOverSent:
	case <-ctx.Done():
		checkSetup(fmt.Errorf("node 1 sent no TakeOver"))
	}
	if os.Getenv("CONTROL") == "1" {
		checkSetup(transfer.Wait())
	}
	checkSetup(servers[2].Process.Signal(syscall.SIGTERM))
	checkSetup(servers[2].Wait())
	time.Sleep(time.Second)

	isStopped.Store(true)
	maxLatency, abortCount := <-maxLatencies, 0
	for _, txn := range transactions[:100] {
		if txn.Commit(ctx) != nil {
			abortCount++
		}
	}
	fmt.Printf("the slowest put took %v, and %d of 100 sampled transactions aborted\n", maxLatency, abortCount)
	if maxLatency > 2*time.Second {
		fmt.Println("BUG: new transactions waited for more than 2 seconds")
		os.Exit(1)
	}
}
