package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

const (
	loopbackHost = "127.0.0.1"
	// Ports lie below the ephemeral range, where an outgoing connection cannot take
	// that of a killed server, and below the range of localcluster.
	firstPort = 10000
	portCount = 2000
	// logTailBytes of a server's log hold its last error.
	logTailBytes = 1 << 10
)

// host starts the server processes of one system. It is not safe for concurrent use.
type host struct {
	// cpuList is the servers' CPU affinity, in the syntax of taskset.
	cpuList string
	// directory holds the data and logs of all servers.
	directory string
	// credential, if not nil, is the user of the processes.
	credential *syscall.Credential
	// stopSignal ends a server together with its children.
	stopSignal syscall.Signal

	portOffset int
	servers    []*server
}

// server is a process that can be restarted with the same arguments.
type server struct {
	host               *host
	name, executable   string
	arguments, environ []string
	command            *exec.Cmd
}

func newHost(cpuList string) (*host, error) {
	directory, err := os.MkdirTemp("", "handoffdb-peers-")
	return &host{
		cpuList: cpuList, directory: directory,
		stopSignal: syscall.SIGKILL, portOffset: rand.IntN(portCount),
	}, err
}

func (h *host) getPath(name string) string { return filepath.Join(h.directory, name) }

// allocatePorts returns count free loopback ports that it has not returned before.
func (h *host) allocatePorts(count int) ([]string, error) {
	var ports []string
	for range portCount {
		h.portOffset++
		port := strconv.Itoa(firstPort + h.portOffset%portCount)
		if listener, err := net.Listen("tcp", formatAddress(port)); err == nil {
			listener.Close()
			if ports = append(ports, port); len(ports) == count {
				return ports, nil
			}
		}
	}
	return nil, fmt.Errorf("fewer than %d ports from %d to %d are free", count, firstPort, firstPort+portCount-1)
}

func formatAddress(port string) string { return net.JoinHostPort(loopbackHost, port) }

// getPinnedArguments returns the argv that runs executable, from PATH, on the
// servers' CPUs.
func (h *host) getPinnedArguments(executable string) []string {
	return []string{"taskset", "--cpu-list", h.cpuList, executable}
}

func (h *host) newCommand(executable string, arguments ...string) *exec.Cmd {
	argv := slices.Concat(h.getPinnedArguments(executable), arguments)
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = h.directory
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: h.stopSignal, Credential: h.credential}
	return command
}

// runProgram waits for the exit of executable and returns its output.
func (h *host) runProgram(executable string, arguments ...string) (string, error) {
	output, err := h.newCommand(executable, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("run %s: %w: %s", executable, err, output)
	}
	return string(output), nil
}

// startServer starts a process that runs until Close. environ extends the
// environment of this process.
func (h *host) startServer(name, executable string, environ []string, arguments ...string) (*server, error) {
	started := &server{host: h, name: name, executable: executable, arguments: arguments, environ: environ}
	h.servers = append(h.servers, started)
	return started, started.startProcess()
}

func (s *server) startProcess() error {
	output, err := os.OpenFile(s.host.getPath(s.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	command := s.host.newCommand(s.executable, s.arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), s.environ...), output, output
	if err := command.Start(); err != nil {
		return fmt.Errorf("start server %s: %w", s.name, err)
	}
	s.command = command
	return nil
}

// stopProcess sends signal to the server, if it is running, and waits for its exit.
func (s *server) stopProcess(signal syscall.Signal) {
	if s.command != nil {
		_ = s.command.Process.Signal(signal) // It fails only if the process has ended.
		_ = s.command.Wait()                 // It reports the signal.
		s.command = nil
	}
}

func (h *host) listPIDs() (pids []int) {
	for _, server := range h.servers {
		if server.command != nil {
			pids = append(pids, server.command.Process.Pid)
		}
	}
	return pids
}

// printLogs prints the end of each server's log, since Close deletes them.
func (h *host) printLogs() {
	paths, _ := filepath.Glob(h.getPath("*.log")) // The pattern is well formed.
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil {
			logProgress("end of %s:\n%s", filepath.Base(path), content[max(len(content)-logTailBytes, 0):])
		}
	}
}

// Close stops the servers and deletes their files.
func (h *host) Close() error {
	for _, server := range h.servers {
		server.stopProcess(h.stopSignal)
	}
	return os.RemoveAll(h.directory)
}
