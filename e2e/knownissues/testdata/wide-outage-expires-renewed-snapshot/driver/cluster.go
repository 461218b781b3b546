package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

var binaryPath, workDirectory = os.Getenv("HANDOFFDB_BINARY"), os.Getenv("WORK_DIRECTORY")

// node is one server process. Others reach it at advertisedAddress.
type node struct {
	id                                                            int
	listenAddress, advertisedAddress, gatewayAddress, httpAddress string
	arguments                                                     []string
	process                                                       *os.Process
	exited                                                        chan struct{}
}

// checkSetup exits with status 2 if err is not nil.
func checkSetup(err error, action string) {
	if err != nil {
		fmt.Printf("SETUP FAILED: %s: %v\n", action, err)
		os.Exit(2)
	}
}

func listenOnLoopback() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkSetup(err, "listen")
	return listener
}

// allocateNodes selects free ports for count nodes.
func allocateNodes(count int) (nodes []*node) {
	for id := 1; id <= count; id++ {
		var addresses [3]string
		for index := range addresses {
			listener := listenOnLoopback()
			defer listener.Close()
			addresses[index] = listener.Addr().String()
		}
		nodes = append(nodes, &node{id: id, listenAddress: addresses[0], advertisedAddress: addresses[0], gatewayAddress: addresses[1], httpAddress: addresses[2]})
	}
	return nodes
}

func (n *node) getLogPath() string {
	return filepath.Join(workDirectory, fmt.Sprintf("node-%d.log", n.id))
}

func (n *node) startProcess() {
	logFile, err := os.OpenFile(n.getLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	checkSetup(err, "open the log")
	defer logFile.Close()
	command := exec.Command(binaryPath, n.arguments...)
	command.Stderr, command.SysProcAttr = logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	checkSetup(command.Start(), "start a node")
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	go func() {
		_ = command.Wait()
		close(exited)
	}()
}

func runCommand(arguments ...string) error {
	if output, err := exec.Command(binaryPath, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", arguments, err, output)
	}
	return nil
}

// retryCommand repeats a command for up to 10 seconds, until it succeeds.
func retryCommand(arguments ...string) {
	err := runCommand(arguments...)
	for deadline := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(deadline); err = runCommand(arguments...) {
		time.Sleep(200 * time.Millisecond)
	}
	checkSetup(err, "run a command")
}

func startCluster(nodes []*node, serverFlags ...string) {
	var founders []string
	for _, n := range nodes {
		founders = append(founders, fmt.Sprintf("%d=%s", n.id, n.advertisedAddress))
	}
	for _, n := range nodes {
		n.arguments = append([]string{
			"server", "--cluster-id", "reproduction", "--node-id", fmt.Sprint(n.id), "--cache-size", "128MiB",
			"--data-dir", filepath.Join(workDirectory, fmt.Sprintf("node-%d", n.id)), "--listen", n.listenAddress,
			"--gateway-address", n.gatewayAddress, "--http-address", n.httpAddress, "--initial-nodes", strings.Join(founders, ","),
		}, serverFlags...)
		n.startProcess()
	}
	retryCommand("cluster", "init", "--timeout", "40s", "--endpoints", nodes[0].advertisedAddress)
	retryCommand("put", "a", "0", "--endpoints", nodes[0].advertisedAddress)
}

func connectGateway(address string) gatewayapi.GatewayClient {
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	checkSetup(err, "connect to a gateway")
	return gatewayapi.NewGatewayClient(connection)
}

func newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	context.AfterFunc(ctx, cancel)
	return ctx
}
