package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/handoffdb/handoffdb/internal/disk/datadir"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// exitTimeout exceeds the longest drain of a node that received SIGTERM.
	exitTimeout = 30 * time.Second
	// interruptTimeout is how long Stop waits before it kills a node.
	interruptTimeout = 5 * time.Second
	exitPollInterval = 2 * time.Millisecond
	// maxLogTailBytes bounds the output of a failed node in an error.
	maxLogTailBytes = 2 << 10
)

var errNotRunning = errors.New("not running")

// child is a node process that this process started.
type child struct {
	process *os.Process
	exited  chan struct{}
}

func (c *child) kill() {
	_ = c.process.Kill() // It fails only if the process has ended.
	<-c.exited
}

// spawnNode starts a node, and calls onExit with its last output when it ends.
func (c *Cluster) spawnNode(node *Node, onExit func(error)) (*child, error) {
	return c.spawnProcess(node, c.GetLogPath(node.ID), onExit)
}

func (c *Cluster) spawnProcess(node *Node, logPath string, onExit func(error)) (*child, error) {
	output, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	logOffset, err := output.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	command := exec.Command(node.Arguments[0], node.Arguments[1:]...)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if c.isDetached {
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// Pdeathsig fires when the thread that forked ends, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(exited)
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState has the result.
			onExit(fmt.Errorf("node %d ended (%v); %s says:\n%s", node.ID, command.ProcessState, logPath, readTail(logPath, logOffset)))
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start node %d: %w", node.ID, err)
	}
	return &child{command.Process, exited}, nil
}

// readTail returns the end of the file at path, from offset at the earliest.
func readTail(path string, offset int64) []byte {
	content, err := os.ReadFile(path)
	if err != nil {
		return []byte(err.Error())
	}
	return bytes.TrimSpace(content[min(len(content), max(int(offset), len(content)-maxLogTailBytes)):])
}

// GetPID returns the current process of a node, or 0 if it is not running.
func (c *Cluster) GetPID(id uint64) (int, error) {
	node, err := c.findNode(id)
	if err != nil {
		return 0, err
	}
	return datadir.GetOwnerPID(node.DataDirectory)
}

// Kill ends a node with SIGKILL, if it is running, and waits for its exit.
func (c *Cluster) Kill(id uint64) error { return c.endNode(id, exitTimeout, syscall.SIGKILL) }

// Terminate drains and ends a node with SIGTERM, if it is running, and waits for
// its exit.
func (c *Cluster) Terminate(id uint64) error {
	return c.endNode(id, exitTimeout, syscall.SIGTERM, syscall.SIGCONT)
}

// Pause suspends a running node.
func (c *Cluster) Pause(id uint64) error { return c.signalNode(id, 0, syscall.SIGSTOP) }

// Resume continues a paused node.
func (c *Cluster) Resume(id uint64) error { return c.signalNode(id, 0, syscall.SIGCONT) }

// Restart kills a node if it is running, starts it, and waits until it answers. A node
// with an empty disk may answer that it waits for its cluster.
func (c *Cluster) Restart(id uint64) error {
	node, err := c.findNode(id)
	if err != nil {
		return err
	}
	if err := c.Kill(id); err != nil {
		return err
	}
	return c.startNode(context.Background(), node)
}

// startNode starts a node, records its process and waits until it answers.
func (c *Cluster) startNode(ctx context.Context, node *Node) error {
	ctx, cancel := newStartContext(ctx)
	defer cancel(nil)
	started, err := c.spawnNode(node, cancel)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	node.PID = started.process.Pid
	err = c.saveLocked()
	c.mutex.Unlock()
	if err == nil {
		err = waitUntil(ctx, func(ctx context.Context) error {
			if _, err := c.getStatus(ctx, node); !transport.IsWaiting(err) {
				return err
			}
			return nil
		})
	}
	if err != nil {
		started.kill()
	}
	return err
}

// Stop ends all running nodes without a drain, and waits for their exit. The
// directory and the reserved ports remain, for Start or Restart.
func (c *Cluster) Stop() error {
	errs := make([]error, len(c.Nodes))
	var group sync.WaitGroup
	for index := range c.Nodes {
		group.Go(func() {
			id := c.Nodes[index].ID
			if c.endNode(id, interruptTimeout, syscall.SIGINT, syscall.SIGCONT) != nil {
				errs[index] = c.Kill(id)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

func (c *Cluster) endNode(id uint64, timeout time.Duration, signals ...syscall.Signal) error {
	if err := c.signalNode(id, timeout, signals...); !errors.Is(err, errNotRunning) {
		return err
	}
	return nil
}

// signalNode signals the current process of a node. If timeout is not 0, it waits
// that long for the process to exit.
func (c *Cluster) signalNode(id uint64, timeout time.Duration, signals ...syscall.Signal) error {
	node, err := c.findNode(id)
	if err != nil {
		return err
	}
	pid, err := datadir.GetOwnerPID(node.DataDirectory)
	if err != nil {
		return err
	}
	if pid == 0 {
		return fmt.Errorf("node %d: %w", id, errNotRunning)
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("signal node %d, process %d: %w", id, pid, err)
		}
	}
	for deadline := time.Now().Add(timeout); timeout > 0 && !hasExited(pid); time.Sleep(exitPollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("node %d, process %d, is still running %v after signal %q", id, pid, timeout, signals[0])
		}
	}
	if timeout == 0 {
		return nil
	}
	return datadir.WaitForRelease(node.DataDirectory)
}

// hasExited reports whether a process has released its files and ports. Its
// parent may be slow to reap it, so a zombie without other threads counts.
func hasExited(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || bytes.Contains(status, []byte("\nState:\tZ")) && bytes.Contains(status, []byte("\nThreads:\t1\n"))
}
